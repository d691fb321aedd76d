// Package comb checks Ed25519 signatures eight at a time, with AVX-512 IFMA or with AVX2.
//
// Each lane works out sB - kA for one signature, and compares its encoding with R. There is no batch equation, so
// one signature's verdict never depends on another's. A signature that passes meets the cofactored equation of
// RFC 8032 with canonical A, R and S. Some crafted ones meet it and do not pass, so the package only says yes: its
// caller must put the rest to a complete verifier. Nothing here runs in constant time, or sees a secret.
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
	Table     *Table // of Key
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

// Check sets Passed in each of the signatures. One with no Table does not pass.
func (w *Workspace) Check(signatures []Signature) {
	const stride = abreast * lanes
	for i := range min(stride, len(signatures)) {
		prefetchPart(&signatures[i], 0, len(Table{}))
	}
	prefetch(&baseTable()[0], baseShape.entries()*entryBytes)
	for rest := signatures; len(rest) > 0; {
		some := rest[:min(sharing*lanes, len(rest))]
		points := w.points[:(len(some)+lanes-1)/lanes]
		for groups := range slices.Chunk(points, abreast) {
			now := rest[:min(stride, len(rest))]
			rest = rest[len(now):]
			w.walk(groups, now, rest[:min(stride, len(rest))])
		}
		makeAffine(points)
		for i := range some {
			s := &some[i]
			s.Passed = s.Table != nil && numberOf(s.Signature[32:]).below(order) && points[i/lanes].encoding(i%lanes) == numberOf(s.Signature[:])
		}
	}
}

func prefetchPart(s *Signature, from, entries int) {
	if s.Table != nil {
		prefetch(&s.Table[from], entries*entryBytes)
	}
}

// prepare writes a group's digits, and returns its tables. A lane with no table of its own gets the base
// point's, so that whatever its digits are, it stays on the curve.
func (w *Workspace) prepare(group int, signatures []Signature) (tables [lanes]*entry) {
	tables = baseInEveryLane()
	for lane := range signatures {
		w.hashes.set(lane, &signatures[lane])
	}
	w.hashes.sum()
	for lane := range signatures {
		s := &signatures[lane]
		if s.Table != nil {
			tables[lane] = &s.Table[0]
		}
		w.keyDigits[group].set(lane, keyShape, w.hashes.challenge(lane))
		w.baseDigits[group].set(lane, baseShape, numberOf(s.Signature[32:]))
	}
	return tables
}

func baseInEveryLane() [lanes]*entry {
	e := &baseTable()[0]
	return [lanes]*entry{e, e, e, e, e, e, e, e}
}

// walk works out sB - kA for some groups. The two combs share their doublings. Meanwhile the
// next signatures' tables load, a little at each step, because a burst of prefetches is partly dropped.
func (w *Workspace) walk(points []point, signatures, next []Signature) {
	var tables [abreast][lanes]*entry
	base := baseInEveryLane()
	for g := range points {
		points[g], tables[g] = identity, w.prepare(g, signatures[g*lanes:min((g+1)*lanes, len(signatures))])
	}
	used := func(group int) int { return len(signatures) - group*lanes }
	finishAll := func(wantT bool) {
		for g := range points {
			finish(&points[g], wantT, used(g))
		}
	}
	const parts = len(Table{}) / 2
	fetched := 0
	fetchSome := func() {
		if fetched < len(next)*parts {
			prefetchPart(&next[fetched/parts], 2*(fetched%parts), 2)
			fetched++
		}
	}
	for step := keyShape.steps - 1; step >= 0; step-- {
		if step < keyShape.steps-1 {
			for g := range points {
				fetchSome()
				beginDouble(&points[g], used(g))
			}
			finishAll(true)
		}
		if step < baseShape.steps {
			for g := range points {
				beginAdd(&points[g], &base, w.baseDigits[g].at(step), uint64(baseShape.entries()-1), used(g))
			}
			finishAll(true)
		}
		for g := range points {
			fetchSome()
			beginAdd(&points[g], &tables[g], w.keyDigits[g].at(step), uint64(keyShape.entries()-1), used(g))
		}
		finishAll(false)
	}
}
