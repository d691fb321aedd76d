// Package comb checks Ed25519 signatures eight at a time, with AVX-512 IFMA.
//
// Each lane works out sB - kA for one signature, and compares its encoding with R. There is no batch equation, so
// one signature's verdict never depends on another's. A signature that passes meets the cofactored equation of
// RFC 8032 with canonical A, R and S. Some crafted ones meet it and do not pass, so the package only says yes: its
// caller must put the rest to a complete verifier. Nothing here runs in constant time, or sees a secret.
//
// Call nothing unless Available.
package comb

import (
	"crypto/sha512"
	"slices"
	"unsafe"

	"filippo.io/edwards25519"
)

const (
	// sharing is how many groups of eight share one inversion.
	sharing = 32
	// abreast is how many groups take each step in turn, so that one has work for the processor while another's results are on their way.
	abreast = 2
)

// Signature is one check. Signed is what its challenge is a hash of: R, the key and the message.
type Signature struct {
	Table  *Table
	Signed []byte
	S      [32]byte
	// Passed is set by Check.
	Passed bool
}

// Workspace is the memory for a check. It holds no pointer and is large, so the allocator puts it on a cache line.
type Workspace struct {
	keyDigits, baseDigits [sharing]digits
	points                [sharing]point
}

// Check sets Passed in each of the signatures. One with no Table does not pass.
func (w *Workspace) Check(signatures []Signature) {
	for some := range slices.Chunk(signatures, sharing*lanes) {
		var tables [sharing][lanes]*entry
		base, groups := baseTable(), (len(some)+lanes-1)/lanes
		prefetch(&base[0], len(base)*int(unsafe.Sizeof(entry{})))
		for i := range groups * lanes {
			// A lane with nothing to check adds whatever entries of the base point's table its old digits name.
			tables[i/lanes][i%lanes] = &base[0]
			if i < len(some) && w.prepare(i, &some[i]) {
				tables[i/lanes][i%lanes] = &some[i].Table[0]
			}
		}
		for from := 0; from < groups; from += abreast {
			w.walk(from, min(from+abreast, groups), &tables)
		}
		makeAffine(w.points[:groups])
		for i := range some {
			some[i].Passed = some[i].Passed && w.points[i/lanes].encoding(i%lanes) == numberOf(some[i].Signed)
		}
	}
}

// prepare writes a signature's digits, and sets Passed if it may yet pass. Its table loads while it is hashed.
func (w *Workspace) prepare(i int, s *Signature) bool {
	var scalar edwards25519.Scalar
	_, err := scalar.SetCanonicalBytes(s.S[:])
	if s.Passed = s.Table != nil && err == nil; !s.Passed {
		return false
	}
	prefetch(&s.Table[0], int(unsafe.Sizeof(Table{})))
	challenge := sha512.Sum512(s.Signed)
	_, _ = scalar.SetUniformBytes(challenge[:]) // fails only on a wrong length
	w.keyDigits[i/lanes].set(i%lanes, keyShape, numberOf(scalar.Bytes()))
	w.baseDigits[i/lanes].set(i%lanes, baseShape, numberOf(s.S[:]))
	return true
}

// walk works out sB - kA for some groups. The two combs share their doublings.
func (w *Workspace) walk(from, to int, tables *[sharing][lanes]*entry) {
	var base [lanes]*entry
	for lane := range base {
		base[lane] = &baseTable()[0]
	}
	finishAll := func(wantT bool) {
		for g := from; g < to; g++ {
			finish(&w.points[g], wantT)
		}
	}
	for g := from; g < to; g++ {
		w.points[g] = identity
	}
	for step := keyShape.steps - 1; step >= 0; step-- {
		if step < keyShape.steps-1 {
			for g := from; g < to; g++ {
				beginDouble(&w.points[g])
			}
			finishAll(true)
		}
		if step < baseShape.steps {
			for g := from; g < to; g++ {
				beginAdd(&w.points[g], &base, w.baseDigits[g].at(step), uint64(baseShape.entries()-1))
			}
			finishAll(true)
		}
		for g := from; g < to; g++ {
			beginAdd(&w.points[g], &tables[g], w.keyDigits[g].at(step), uint64(keyShape.entries()-1))
		}
		finishAll(false)
	}
}
