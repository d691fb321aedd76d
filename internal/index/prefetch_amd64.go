package index

import "unsafe"

// prefetch starts to load the cache line at p, and does not wait for it.
//
//go:noescape
func prefetch(p unsafe.Pointer)

// prefetchLines does so for each line of n bytes, where n > 0.
//
//go:noescape
func prefetchLines(p unsafe.Pointer, n int)
