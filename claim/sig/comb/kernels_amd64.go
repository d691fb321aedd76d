package comb

import "golang.org/x/sys/cpu"

//go:generate go run ./gen

// Available reports whether this processor runs the package. GODEBUG=cpu.fma=off makes it false.
var Available = cpu.X86.HasAVX2 && cpu.X86.HasFMA

// IFMA reports whether the kernels use AVX-512 IFMA, and not AVX2. GODEBUG=cpu.avx512ifma=off makes it false.
var IFMA = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512VBMI2

// The result of each kernel may be one of its operands. One that takes used may leave the lanes from there on as they are.

// add leaves r carried.
//
//go:noescape
func add(r, a, b *element)

// subtract leaves r carried.
//
//go:noescape
func subtract(r, a, b *element)

//go:noescape
func multiply(r, a, b *element)

//go:noescape
func square(r, a *element)

// reduce brings each lane below p, and each limb below 2^51.
//
//go:noescape
func reduce(r *element)

// beginDouble does the first half of a doubling. It does not read t.
//
//go:noescape
func beginDouble(p *point, used int)

// beginAdd does the first half of adding an entry of each lane's table. The lanes' digits lie 8 bytes apart, and the
// 7 bytes after the last must be readable. A digit's bits within mask choose the entry, and its top bit negates it.
//
//go:noescape
func beginAdd(p *point, tables *[lanes]*entry, digits *byte, mask uint64, used int)

// beginAddSecret is beginAdd for one table and secret digits. It reads every entry.
//
//go:noescape
func beginAddSecret(p *point, table *secretPart, digits *byte, used int)

// finish does the second half of a doubling or an addition. Only an addition needs t.
//
//go:noescape
func finish(p *point, wantT bool, used int)

// prefetchEntries starts to load what beginAdd would read.
//
//go:noescape
func prefetchEntries(tables *[lanes]*entry, digits *byte, mask uint64)

// startHash sets SHA-512's first state in every lane.
//
//go:noescape
func startHash(state *[8][lanes]uint64)

// sixteenRounds does those of SHA-512 from the first on, and leaves in schedule the words for the next sixteen.
//
//go:noescape
func sixteenRounds(state *[8][lanes]uint64, schedule *[16][lanes]uint64, first int)
