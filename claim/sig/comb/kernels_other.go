//go:build !amd64

package comb

// Available reports whether this processor runs the package.
const Available = false

// IFMA reports whether the kernels use AVX-512 IFMA.
var IFMA = false

const unavailable = "comb: this processor has no vector verifier"

func add(_, _, _ *element)                                     { panic(unavailable) }
func subtract(_, _, _ *element)                                { panic(unavailable) }
func multiply(_, _, _ *element)                                { panic(unavailable) }
func square(_, _ *element)                                     { panic(unavailable) }
func reduce(*element)                                          { panic(unavailable) }
func beginDouble(*point, int)                                  { panic(unavailable) }
func beginAdd(*point, *[lanes]*entry, *byte, uint64, int)      { panic(unavailable) }
func beginAddSecret(*point, *secretPart, *byte, int)           { panic(unavailable) }
func finish(*point, bool, int)                                 { panic(unavailable) }
func startHash(*[8][lanes]uint64)                              { panic(unavailable) }
func sixteenRounds(*[8][lanes]uint64, *[16][lanes]uint64, int) { panic(unavailable) }
func prefetchEntries(*[lanes]*entry, *byte, uint64)            { panic(unavailable) }
