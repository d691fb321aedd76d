package pack

import "golang.org/x/sys/cpu"

var usesAssembly = cpu.X86.HasBMI2

// readAndPrefetch is read, for at least one step. It also starts to load both ends of each copy from the dictionary, whose
// text ends at knownEnd. It writes only to steps, and all copying is left to Go and its checks of bounds.
//
//go:noescape
func readAndPrefetch(r *stepReader, steps []step, knownEnd *byte) (end, used int)
