package query

import (
	"cmp"
	"slices"

	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/lineage"
	"tallowreach.example/echomem/internal/store/tally"
)

// A retraction, or a statement that comes after a later one, can change conclusions in other findings. It may withdraw its own
// origin's claims beneath them, or change which observations of its groups are copies, and how they are dated.

// shaken returns, in order, the conclusions of an evaluation that such a claim may change. It has the walks forget what may be wrong now.
func (d *StepCache) shaken(v *View, r *Evaluation, signerTable *counting.SignerTable, by tally.Retraction) (conclusions []int32, err error) {
	reaches := true
	if r.judgedIn[by.Finding] {
		reaches, err = v.reachesAny(by.Finding, by.Seq, by.Seq+1)
	}
	if err != nil || !reaches {
		return nil, err
	}
	origin := v.SignerTable.Origin(by.Signer)
	if r.MayRestOn(origin, by.Finding) {
		r.forget(origin)
		conclusions = r.Resting(origin, by.Finding)
	}
	if r.lenders.Has(origin) {
		conclusions = r.Conclusions(func(*counting.Claim, []counting.Label) bool { return true })
	}
	if !r.judgedIn[by.Finding] {
		r.forgetKindsIn(by.Finding) // which only conclusions with too many runs have met so far
		return conclusions, nil
	}
	row, rowErr := v.Index.Row(by.Seq)
	large, err := v.isLarge(by.Finding)
	if err = cmp.Or(rowErr, err); err != nil {
		return nil, err
	} else if large && row.Role == counting.Retraction { // which may reach any group
		r.long, r.kinds, r.remembered = nil, nil, 0
		conclusions = append(conclusions, r.Conclusions(func(c *counting.Claim, _ []counting.Label) bool { return c.Trace.MayRestOn(by.Finding) })...)
		return slices.Compact(slices.Sorted(slices.Values(conclusions))), nil
	}
	w := withdrawals{View: v, signerTable: signerTable, end: by.Seq + 1, walks: &r.walks}
	err = w.withHome(by.Finding, by.Seq, func(h *home) error {
		groups := h.reachedBy(by.Seq, origin)
		origins := h.originsIn(groups)
		for other := range origins.All() {
			r.forget(other)
		}
		reached := func(l counting.Label) bool {
			_, found := slices.BinarySearch(groups, h.group(h.runs.numbers[d.runs.names[l.Run-1].digest]))
			return found
		}
		if len(groups) > 0 {
			conclusions = append(conclusions, r.Conclusions(func(c *counting.Claim, labels []counting.Label) bool {
				return origins.Has(signerTable.Origin(c.Enrolment)) && slices.ContainsFunc(labels, reached)
			})...)
		}
		return nil
	})
	slices.Sort(conclusions)
	return slices.Compact(conclusions), err
}

// reachedBy returns, in order, the groups whose earlier observations a claim of an origin may have changed as it came.
func (h *home) reachedBy(seq uint64, origin uint32) (groups []uint32) {
	at := h.placeOf(seq)
	if at == len(h.claims) || h.claims[at].Seq != seq { // it has been dropped, so nothing that stays depends on it
		return nil
	}
	if h.Withdraws(at) {
		groups = h.groupsOf(origin, func(i int) bool { return h.Felled(i, at) })
	}
	if c := &h.claims[at]; c.Observes() && c.Run != 0 && h.repeats[c.Seq] {
		groups = with(groups, h.group(c.Run))
	}
	return groups
}

func (h *home) originsIn(groups []uint32) (origins lineage.Set) {
	for _, group := range groups {
		for _, origin := range h.origins[group] {
			origins.Add(origin)
		}
	}
	return origins
}
