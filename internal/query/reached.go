package query

import (
	"cmp"
	"slices"

	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/lineage"
)

// reached is the origins whose conclusions may change with one origin's claims in a finding.
type reached struct {
	// direct has that origin, and those whose roots it has derived from.
	direct lineage.Set
	// byRuns has those of the others that have a root which is judged differently afterwards.
	byRuns lineage.Set
}

// originsReached compares an enrolment's finding before and after a claim or some records.
func (v *View) originsReached(before, after *withdrawals, finding uint64, enrolment uint32) (r reached, err error) {
	origin := v.SignerTable.Origin(enrolment)
	r.direct.Add(origin)
	s, err := v.Latest(finding)
	if err != nil || s.Dead || after.signerTable.FormerRules() || s.Cited == lineage.One(enrolment) {
		return r, err
	}
	var partners []uint32
	err = v.withKinship(finding, v.Head.Claims, func(k *kinship) {
		r.direct = k.withLenders(r.direct, origin, after.end)
		partners = slices.DeleteFunc(slices.Collect(k.reach(origin, after.end).All()), r.direct.Has)
	})
	if err != nil || len(partners) == 0 {
		return r, err
	}
	was, wasErr := before.judgedRoots(finding, partners, before.end)
	is, err := after.judgedRoots(finding, partners, before.end)
	for i, partner := range partners {
		if len(was[i]) == mostCompared || !slices.Equal(was[i], is[i]) {
			r.byRuns.Add(partner)
		}
	}
	return r, cmp.Or(wasErr, err)
}

// mostCompared is how many roots in one finding make an origin pass for changed, since comparing more would save nothing.
const mostCompared = 64

// judgedRoots returns how the first roots of each of some origins fare in a finding, of those below a seq that have a run.
func (w *withdrawals) judgedRoots(finding uint64, origins []uint32, below uint64) ([][]counting.Judged, error) {
	roots := make([][]counting.Judged, len(origins))
	return roots, w.withHome(finding, func(h *home) error {
		for i, origin := range origins {
			for _, place := range h.withRuns[origin] {
				if h.claims[place].Seq >= below || len(roots[i]) == mostCompared {
					break
				}
				var judged counting.Judged
				if w.signerTable.StatusAlone(&h.claims[place]) == counting.Stands {
					judged = h.JudgedBefore(place, w.end)
				}
				if judged.Copied {
					judged.Times = [2]uint64{} // no conclusion goes by a copy's
				}
				roots[i] = append(roots[i], judged)
			}
		}
		return nil
	})
}

// enrolmentsOf returns those of an origin.
func (v *View) enrolmentsOf(origin uint32) []uint32 {
	if v.SignerTable.Special(origin) {
		return v.SignerTable.Enrolments(v.SignerTable.Name(origin))
	}
	return []uint32{origin}
}
