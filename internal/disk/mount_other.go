//go:build !linux

package disk

// Mounting is 0, since only Linux says when a file system was mounted afresh.
func Mounting(string) uint64 { return 0 }
