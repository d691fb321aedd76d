package query

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/store/tally"
)

// reckoning is the fates of a dossier's claims under one edition of the census.
type reckoning struct {
	*counting.Reckoning
	edition, heeded uint64
	end             uint64 // it has heeded the claims below this seq, in its finding or not
	walks

	first, last uint64 // its Span, as of a Settled
	spanned     uint64
	fates       []counting.Fate // likewise
	listed      uint64
	witnesses   []Witness // likewise
	witnessed   uint64
}

// reckon returns a reckoning that knows the numbers at a stage, whose steps are the first n claims. If exact, its fates are that stage's too.
func (d *dossier) reckon(v *view, s *stage, n int, census *counting.Census, exact bool) (r *reckoning, err error) {
	kept := &d.reckoning
	if census != v.census {
		kept = &d.past
	}
	if exact && *kept != nil && (*kept).Settled() > s.end {
		kept = &d.behind
	}
	r = *kept
	keep := (census == v.census || census == v.past[census.Heeded()]) && (r == nil || r.edition <= v.state.Edition)
	if keep && r != nil && r.edition == v.state.Edition && r.heeded == census.Heeded() && r.Start() <= s.end && (!exact || r.Settled() <= s.end) {
		if extended, err := d.extend(v, r, census, n, s.end, 16*n+256); err != nil || extended {
			return r, err
		}
	}
	r = &reckoning{edition: v.state.Edition, heeded: census.Heeded(), end: s.end}
	if n > 0 && !slices.ContainsFunc(d.claims[:n], func(c counting.Claim) bool { return c.Trace != 0 }) {
		r.end = d.claims[n-1].Seq + 1 // so that it serves the readers of earlier moments too
	}
	r.Reckoning = counting.Reckon(d.claims[:n], r.end, d.facts(v, r, census, &err))
	if keep && err == nil {
		*kept = r
	}
	return r, err
}

// reckonOnwards returns a reckoning that knows every change from a stage up to a seq, below which are the first n claims.
func (d *dossier) reckonOnwards(v *view, s *stage, n int, end uint64, census *counting.Census) (*reckoning, error) {
	r, err := d.reckon(v, s, d.below(s.end), census, false)
	if err == nil {
		_, err = d.extend(v, r, census, n, end, math.MaxInt32)
	}
	return r, err
}

// extend brings a reckoning up to a seq, unless that means heeding more than so many retractions.
func (d *dossier) extend(v *view, r *reckoning, census *counting.Census, n int, end uint64, most int) (extended bool, err error) {
	defer func() {
		if err != nil {
			d.reckoning, d.past, d.behind = nil, nil, nil // it may have been told wrong facts
		}
	}()
	if end <= r.end {
		return true, nil
	}
	facts, from := d.facts(v, r, census, &err), r.end
	if !r.concludes && !slices.ContainsFunc(d.claims[r.Len():n], func(c counting.Claim) bool { return c.Trace != 0 }) {
		from = end
	}
	retractions, all, err := v.retractionsBetween(from, end, most)
	if err != nil || !all {
		return false, err
	}
	taken := r.Len()
	for _, retraction := range retractions {
		for taken < n && d.claims[taken].Seq <= retraction.Seq {
			taken++
		}
		r.Extend(d.claims[:taken], facts)
		if origin := v.census.Origin(retraction.Signer); r.MayRestOn(origin, retraction.Finding) {
			r.forget(origin)
			r.Revise(origin, retraction.Finding, retraction.Seq, facts)
		}
	}
	r.Extend(d.claims[:n], facts)
	r.end = end
	return true, err
}

// retractionsAhead is all the retractions of [from, to).
type retractionsAhead struct {
	from, to uint64
	list     []tally.Retraction
}

// retractionsBetween returns up to about so many of [from, to), in order, and whether that is all. It reads ahead, since a watch asks again at each claim.
func (v *view) retractionsBetween(from, to uint64, most int) (_ []tally.Retraction, all bool, err error) {
	const lead = 64
	a := &v.ahead
	if from >= to {
		return nil, true, nil
	} else if from < a.from || to > a.to {
		a.from = from
		a.list, a.to, err = v.ix.RetractionsFrom(from, to, most, lead)
	}
	below := func(seq uint64) int {
		return sort.Search(len(a.list), func(i int) bool { return a.list[i].Seq >= seq })
	}
	return a.list[below(from):below(to)], to <= a.to, err
}

// facts answers a reckoning's questions. It leaves any error in *err.
func (d *dossier) facts(v *view, r *reckoning, census *counting.Census, err *error) counting.Facts {
	return counting.Facts{Census: census, Order: d.order(v, err), OwnTime: v.ownTime(err), Basis: func(c *counting.Claim, end uint64) *counting.Basis {
		b, walkErr := r.basis(v, &d.runs, c, census, end)
		*err = cmp.Or(*err, walkErr)
		return b
	}}
}

// retractionOf returns the id of the retraction behind a claim that is Retracted.
func (d *dossier) retractionOf(v *view, r *reckoning, i int) (id claim.ID, err error) {
	i = r.Retraction(i, d.facts(v, r, v.census, &err))
	if err != nil {
		return id, err
	}
	return v.idOf(d.claims[i].Seq)
}

// span is Span, which goes over every claim, remembered.
func (r *reckoning) span() (first, last uint64) {
	if r.spanned != r.Settled() {
		r.first, r.last = r.Span()
		r.spanned = r.Settled()
	}
	return r.first, r.last
}

// allFates is Fates, remembered. The caller must not change them.
func (r *reckoning) allFates() []counting.Fate {
	if r.listed != r.Settled() {
		r.fates, r.listed = r.Fates(), r.Settled()
	}
	return r.fates
}

// withReckoning calls fn with the fates of a finding's claims at a stage.
func (v *view) withReckoning(s *stage, census *counting.Census, fn func(*dossier, *reckoning) error) error {
	return v.withDossier(s, func(d *dossier, n int) error {
		r, err := d.reckon(v, s, n, census, true)
		if err != nil {
			return err
		}
		return fn(d, r)
	})
}

// order is view.order, which remembers the start of each hash that it reads. All the claims of one import have one clock, and may be judged many times.
func (d *dossier) order(v *view, err *error) counting.Order {
	byID := v.order(err)
	start := func(seq uint64) uint64 {
		start, known := d.hashes[seq]
		if known {
			return start
		}
		id, readErr := v.idOf(seq)
		hash := id.Hash()
		if d.hashes == nil {
			d.hashes = map[uint64]uint64{}
		}
		*err = cmp.Or(*err, readErr)
		if readErr == nil {
			d.hashes[seq] = binary.BigEndian.Uint64(hash[:])
		}
		return d.hashes[seq]
	}
	return func(a, b *counting.Claim) int {
		if a.Clock == b.Clock && a.Seq != b.Seq {
			if n := cmp.Compare(start(a.Seq), start(b.Seq)); n != 0 {
				return n
			}
		}
		return byID(a, b)
	}
}

// order compares claims by id. Only where their clocks are equal must it read them. It leaves any error in *err.
func (v *view) order(err *error) counting.Order {
	return func(a, b *counting.Claim) int {
		if a.Clock != b.Clock || a.Seq == b.Seq {
			return cmp.Compare(a.Clock, b.Clock)
		}
		idA, errA := v.idOf(a.Seq)
		idB, errB := v.idOf(b.Seq)
		*err = cmp.Or(*err, errA, errB)
		return idA.Compare(idB)
	}
}
