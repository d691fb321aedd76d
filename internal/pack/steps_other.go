//go:build !amd64

package pack

var usesAssembly = false

func readAndPrefetch(r *stepReader, steps []step, _ *byte) (end, used int) { return r.read(steps) }
