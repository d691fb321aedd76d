package standing

import (
	"maps"
	"slices"
)

// Basis is what a claim's roots come to. It never changes.
type Basis struct {
	// Fate is Inert, Overloaded, Unfounded or else Stands. Only then is the rest set.
	Fate Fate
	// uses has the runs of the roots that are not withdrawn. Each of needs is those of them in a
	// finding where every such root has a run, so that the claim stands only if one of them is fresh.
	uses  []use
	needs []runSet
	// newest is the latest At of the roots that are not withdrawn and have no run.
	newest uint64
}

// use is a run, and the earliest At of the roots that have it.
type use struct {
	run uint32
	at  uint64
}

// runSet is a set of places in a Basis's uses.
type runSet [MostRuns / 64]uint64

func (s *runSet) add(i int) { s[i/64] |= 1 << (i % 64) }

func (s *runSet) meets(other *runSet) bool {
	return s[0]&other[0]|s[1]&other[1]|s[2]&other[2]|s[3]&other[3] != 0
}

// The bases that say only why a claim does not stand.
var (
	NotOwn     = &Basis{Fate: Inert}
	overloaded = &Basis{Fate: Overloaded}
	unfounded  = &Basis{Fate: Unfounded}
)

// Unshared returns the basis of roots that have no run, given the latest At of those that
// are not withdrawn, and whether each finding that they are in has one of those.
func Unshared(newest uint64, founded bool) *Basis {
	if !founded {
		return unfounded
	}
	return &Basis{Fate: Stands, newest: newest}
}

// Root is an observation beneath a conclusion.
type Root struct {
	Finding, At uint64
	Run         uint32 // numbered as the runs of the conclusion's finding are
	Withdrawn   bool   // retracted, voided or revoked
}

// Footing works out a Basis from roots, which it takes one at a time and in any order. The zero value has none.
type Footing struct {
	places   map[uint32]int // for each run, its place in uses, or unused
	uses     []use
	findings map[uint64]support
	needs    map[runSet]int // how many findings have each
	newest   uint64
}

const unused = -1

// support is a finding's roots that are not withdrawn.
type support struct {
	runs runSet
	free bool // one has no run
}

// Reset takes away all the roots.
func (f *Footing) Reset() {
	clear(f.places)
	clear(f.findings)
	clear(f.needs)
	f.uses, f.newest = f.uses[:0], 0
}

// Add takes in a root, and reports whether further ones could change the Basis.
func (f *Footing) Add(r Root) (more bool) {
	if f.places == nil {
		f.places, f.findings, f.needs = map[uint32]int{}, map[uint64]support{}, map[runSet]int{}
	}
	place, known := f.places[r.Run]
	if r.Run != 0 && !known {
		place, f.places[r.Run] = unused, unused
	}
	if f.overloaded() {
		return false
	}
	s, known := f.findings[r.Finding]
	if known && !s.free {
		if f.needs[s.runs]--; f.needs[s.runs] == 0 {
			delete(f.needs, s.runs)
		}
	}
	switch {
	case r.Withdrawn:
	case r.Run == 0:
		s.free, f.newest = true, max(f.newest, r.At)
	case place == unused:
		s.runs.add(len(f.uses))
		f.places[r.Run], f.uses = len(f.uses), append(f.uses, use{r.Run, r.At})
	default:
		s.runs.add(place)
		f.uses[place].at = min(f.uses[place].at, r.At)
	}
	if f.findings[r.Finding] = s; !s.free {
		f.needs[s.runs]++
	}
	return true
}

func (f *Footing) overloaded() bool { return len(f.places) > MostRuns }

// Basis returns the basis of the roots so far.
func (f *Footing) Basis() *Basis {
	switch {
	case f.overloaded():
		return overloaded
	case f.needs[runSet{}] > 0:
		return unfounded
	}
	return &Basis{Stands, slices.Clone(f.uses), slices.Collect(maps.Keys(f.needs)), f.newest}
}
