package counting

import (
	"maps"
	"slices"
)

// Closers names, for each origin, the first old resolve that closes all of its old claims that any does. One void can take
// every later resolve, and leave that. It names only the latest few, so they do not grow with the finding.
func (s *Reasons) Closers() {
	r := s.r
	old := slices.DeleteFunc(slices.Clone(r.resolves), func(i int32) bool { return !s.isOld(i) })
	if len(old) <= mostResolvesEach {
		return // Resolves names them all
	}
	slices.SortFunc(old, r.byTime)
	closedTo := make([]uint64, len(old)) // by each, or by one before it
	for n, i := range old {
		closedTo[n] = max(r.signerTable.Tested(&r.claims[i]), closedTo[max(n-1, 0)])
	}
	closers := map[uint32]int{} // by origin
	for i := range int32(len(r.states)) {
		if r.states[i].status != Stands || !s.isOld(i) {
			continue
		}
		if n, _ := slices.BinarySearch(closedTo, r.lateness(i)); n < len(old) {
			origin := r.signerTable.Origin(r.claims[i].Enrolment)
			closers[origin] = max(closers[origin], n)
		}
	}
	places := slices.Compact(slices.Sorted(maps.Values(closers)))
	for _, n := range places[max(0, len(places)-mostResolves):] {
		s.name(old[n])
	}
}
