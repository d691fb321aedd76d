package counting

import (
	"maps"
	"slices"

	"tallowreach.example/echomem/claim"
)

// oldResolves returns those that are old and not withdrawn, earliest first.
func (s *Reasons) oldResolves() []int32 {
	old := slices.DeleteFunc(slices.Clone(s.r.resolves), func(i int32) bool { return !s.isOld(i) })
	slices.SortFunc(old, s.r.byTime)
	return old
}

// closures returns that of the old resolves, on which all nodes agree. If a young one lists its sightings, that of them all follows:
// it may list an origin's first and last and not the one between, which is then a regression.
func (s *Reasons) closures() []closure {
	r := s.r
	closures := []closure{r.closureOf(s.oldResolves())}
	if slices.ContainsFunc(r.resolves, func(i int32) bool { return !s.isOld(i) && !r.facts.Signed(&r.claims[i]).GoesByDate() }) {
		closures = append(closures, r.closureOf(r.resolves))
	}
	return closures
}

// oldStanding yields the old claims that stand.
func (s *Reasons) oldStanding(yield func(int32) bool) {
	for i := range int32(len(s.r.states)) {
		if s.r.states[i].status == Stands && s.isOld(i) && !yield(i) {
			return
		}
	}
}

// Closers names the old resolves without which a claim would reopen.
func (s *Reasons) Closers() {
	old := s.oldResolves()
	if len(old) <= mostResolvesEach {
		return // Resolves names them all
	}
	s.neededClosers(old)
	s.firstClosers(old)
}

// neededClosers names each resolve that closes something which the later ones do not.
// That may be a young claim, on which nodes may differ: one of old code, or one with a young date that it lists.
func (s *Reasons) neededClosers(old []int32) {
	r, open := s.r, map[int32]int{}
	var later closure
	for i := range s.oldStanding {
		open[i] = r.openTimes(i, &later)
	}
	for _, resolve := range slices.Backward(old) {
		signed, until, fixed := r.facts.Signed(&r.claims[resolve]), later.until, later.fixed
		later.add(signed)
		needed := later.until > until || later.fixed > fixed || s.listsYoung(signed)
		for i, was := range open {
			open[i] = r.openTimes(i, &later)
			needed = needed || open[i] < was
			if open[i] == 0 {
				delete(open, i)
			}
		}
		if needed {
			s.name(resolve)
		}
	}
}

func (s *Reasons) listsYoung(resolve *claim.Claim) bool {
	for span := range resolve.Seen.Spans {
		if span.To >= s.horizon {
			return true
		}
	}
	return false
}

// firstClosers names, for each origin, the first resolve by which all of its old claims that are closed were so. One void can take
// every later resolve, and leave that. It names only the latest few, so they do not grow with the finding.
func (s *Reasons) firstClosers(old []int32) {
	r, open := s.r, slices.Collect(s.oldStanding)
	closers := map[uint32]int{} // by origin
	var earlier closure
	for n, resolve := range old {
		earlier.add(r.facts.Signed(&r.claims[resolve]))
		open = slices.DeleteFunc(open, func(i int32) bool {
			closed := r.openTimes(i, &earlier) == 0
			if closed {
				closers[r.signerTable.Origin(r.claims[i].Enrolment)] = n
			}
			return closed
		})
	}
	places := slices.Compact(slices.Sorted(maps.Values(closers)))
	for _, n := range places[max(0, len(places)-mostResolves):] {
		s.name(old[n])
	}
}

// Reopeners names, for each origin whose latest old claim one of the closures closes, the latest that it leaves open.
// An origin has one if it dated a regression before its earlier sightings, as when its clock was set back.
func (s *Reasons) Reopeners() {
	latest := s.latestOfEach(&closure{})
	for _, by := range s.closures() {
		for origin, w := range s.latestOfEach(&by) {
			if w.claim != latest[origin].claim {
				s.name(w.claim)
			}
		}
	}
}
