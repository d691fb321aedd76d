// Package comb checks Ed25519 signatures eight at a time, with AVX-512 IFMA or with AVX2.
//
// Each lane works out sB - kA for one signature, and compares its encoding with R. There is no batch equation, so
// one signature's verdict never depends on another's. A signature that passes meets the cofactored equation of
// RFC 8032 with canonical A, R and S. Some crafted ones meet it and do not pass, so the package only says yes: its
// caller must put the rest to a complete verifier. Only MultiplyBase, which is for signing, runs in constant time.
//
// Call nothing unless Available.
package comb

import (
	"slices"
	"unsafe"
)

// MessageSize is the one length of message that the package takes, which is that of a claim's.
const MessageSize = 48

const (
	// sharing is how many groups of eight share one inversion.
	sharing = 32
	// abreast is how many groups take each step in turn, so that one has work for the processor while another's results are on their way.
	abreast = 2

	entryBytes = int(unsafe.Sizeof(entry{}))
)

// Signature is one check.
type Signature struct {
	Table     Table // of Key
	Key       [32]byte
	Message   [MessageSize]byte
	Signature [64]byte
	// Passed is set by Check.
	Passed bool
}

// Workspace is the memory for a check. It holds no pointer and is large, so the allocator puts it on a cache line.
type Workspace struct {
	hashes                hashes
	keyDigits, baseDigits [abreast]digits
	points                [sharing]point
}

// Check sets Passed in each of the signatures. One with no Table of this size does not pass.
func (w *Workspace) Check(c *Size, signatures []Signature) {
	const stride = abreast * lanes
	tableBytes := c.Bytes()
	for some := range slices.Chunk(signatures, sharing*lanes) {
		points := w.points[:(len(some)+lanes-1)/lanes]
		for first := 0; first < len(some); first += stride {
			w.walk(c, points[first/lanes:min(first/lanes+abreast, len(points))], some[first:min(first+stride, len(some))])
		}
		makeAffine(points)
		var sound [lanes]bool
		for i := range some {
			if i%lanes == 0 {
				sound = points[i/lanes].onCurve()
			}
			s := &some[i]
			s.Passed = len(s.Table) == tableBytes && sound[i%lanes] &&
				numberOf(s.Signature[32:]).below(order) && points[i/lanes].encoding(i%lanes) == numberOf(s.Signature[:])
		}
	}
}

// mostParts is the most that a table has.
const mostParts = 4

// laneTables is where each part of each lane's table starts.
type laneTables [mostParts][lanes]*entry

func (t *laneTables) set(lane int, s shape, table *entry) {
	for part := range s.parts() {
		t[part][lane] = (*entry)(unsafe.Add(unsafe.Pointer(table), part*s.entries()*entryBytes))
	}
}

// prepare writes a group's digits and tables. A lane with no table of its own gets the base
// point's, so that whatever its digits are, it stays on the curve.
func (w *Workspace) prepare(c *Size, group int, signatures []Signature, tables *laneTables) {
	for lane := range signatures {
		w.hashes.set(lane, &signatures[lane])
	}
	w.hashes.sum()
	tableBytes := c.Bytes()
	for lane := range lanes {
		table := &c.baseTable()[0]
		if lane < len(signatures) {
			s := &signatures[lane]
			if len(s.Table) == tableBytes {
				table = &s.Table.entries()[0]
			}
			w.keyDigits[group].set(lane, c.key, w.hashes.challenge(lane))
			w.baseDigits[group].set(lane, c.base, numberOf(s.Signature[32:]))
		}
		tables.set(lane, c.key, table)
	}
}

// walk works out sB - kA for some groups. Each step starts to load the entries of the next, a few
// at a time, because a burst of prefetches is partly dropped.
func (w *Workspace) walk(c *Size, points []point, signatures []Signature) {
	var tables [abreast]laneTables
	var base laneTables
	for lane := range lanes {
		base.set(lane, c.base, &c.baseTable()[0])
	}
	steps, keyMask, baseMask := c.key.steps, uint64(c.key.entries()-1), uint64(c.base.entries()-1)
	for g := range points {
		points[g] = identity
		w.prepare(c, g, signatures[g*lanes:min((g+1)*lanes, len(signatures))], &tables[g])
		for part := range c.key.parts() {
			prefetchEntries(&tables[g][part], w.keyDigits[g].at(min((part+1)*steps, c.key.columns)-1), keyMask)
		}
	}
	used := func(group int) int { return len(signatures) - group*lanes }
	finishAll := func(wantT bool) {
		for g := range points {
			finish(&points[g], wantT, used(g))
		}
	}
	for step := steps - 1; step >= 0; step-- {
		if step < steps-1 {
			for g := range points {
				beginDouble(&points[g], used(g))
			}
			finishAll(true)
		}
		for part, column := 0, step; column < c.base.columns; part, column = part+1, column+steps {
			for g := range points {
				if step > 0 {
					prefetchEntries(&base[part], w.baseDigits[g].at(column-1), baseMask)
				}
				beginAdd(&points[g], &base[part], w.baseDigits[g].at(column), baseMask, used(g))
			}
			finishAll(true)
		}
		for part, column := 0, step; column < c.key.columns; part, column = part+1, column+steps {
			for g := range points {
				if step > 0 {
					prefetchEntries(&tables[g][part], w.keyDigits[g].at(column-1), keyMask)
				}
				beginAdd(&points[g], &tables[g][part], w.keyDigits[g].at(column), keyMask, used(g))
			}
			finishAll(column+steps < c.key.columns)
		}
	}
}
