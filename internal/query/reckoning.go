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

// Reckoning is the fates of a dossier's claims under one edition of the census.
type Reckoning struct {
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
func (d *Dossier) reckon(v *View, s *Stage, n int, census *counting.Census, exact bool) (r *Reckoning, err error) {
	kept := &d.reckoning
	if census != v.Census {
		kept = &d.past
	}
	if exact && *kept != nil && (*kept).Settled() > s.End {
		kept = &d.behind
	}
	r = *kept
	keep := (census == v.Census || census == v.past[census.Heeded()]) && (r == nil || r.edition <= v.Tally.Edition)
	if keep && r != nil && r.edition == v.Tally.Edition && r.heeded == census.Heeded() && r.Start() <= s.End && (!exact || r.Settled() <= s.End) {
		if extended, err := d.extend(v, r, census, n, s.End, 16*n+256); err != nil || extended {
			return r, err
		}
	}
	r = &Reckoning{edition: v.Tally.Edition, heeded: census.Heeded(), end: s.End}
	if n > 0 && !slices.ContainsFunc(d.Claims[:n], func(c counting.Claim) bool { return c.Trace != 0 }) {
		r.end = d.Claims[n-1].Seq + 1 // so that it serves the readers of earlier moments too
	}
	r.Reckoning = counting.Reckon(d.Claims[:n], r.end, d.facts(v, r, census, &err))
	if keep && err == nil {
		*kept = r
	}
	return r, err
}

// ReckonOnwards returns a reckoning that knows every change from a stage up to a seq, below which are the first n claims.
func (d *Dossier) ReckonOnwards(v *View, s *Stage, n int, end uint64, census *counting.Census) (*Reckoning, error) {
	r, err := d.reckon(v, s, d.below(s.End), census, false)
	if err == nil {
		_, err = d.extend(v, r, census, n, end, math.MaxInt32)
	}
	return r, err
}

// extend brings a reckoning up to a seq, unless that means heeding more than so many retractions.
func (d *Dossier) extend(v *View, r *Reckoning, census *counting.Census, n int, end uint64, most int) (extended bool, err error) {
	defer func() {
		if err != nil {
			d.reckoning, d.past, d.behind = nil, nil, nil // it may have been told wrong facts
		}
	}()
	if end <= r.end {
		return true, nil
	}
	facts, from := d.facts(v, r, census, &err), r.end
	if !r.concludes && !slices.ContainsFunc(d.Claims[r.Len():n], func(c counting.Claim) bool { return c.Trace != 0 }) {
		from = end
	}
	retractions, all, err := v.retractionsBetween(from, end, most)
	if err != nil || !all {
		return false, err
	}
	taken := r.Len()
	for _, retraction := range retractions {
		for taken < n && d.Claims[taken].Seq <= retraction.Seq {
			taken++
		}
		r.Extend(d.Claims[:taken], facts)
		if origin := v.Census.Origin(retraction.Signer); r.MayRestOn(origin, retraction.Finding) {
			r.forget(origin)
			r.Revise(origin, retraction.Finding, retraction.Seq, facts)
		}
	}
	r.Extend(d.Claims[:n], facts)
	r.end = end
	return true, err
}

// retractionsAhead is all the retractions of [from, to).
type retractionsAhead struct {
	from, to uint64
	list     []tally.Retraction
}

// retractionsBetween returns up to about so many of [from, to), in order, and whether that is all. It reads ahead, since a watch asks again at each claim.
func (v *View) retractionsBetween(from, to uint64, most int) (_ []tally.Retraction, all bool, err error) {
	const lead = 64
	a := &v.ahead
	if from >= to {
		return nil, true, nil
	} else if from < a.from || to > a.to {
		a.from = from
		a.list, a.to, err = v.Index.RetractionsFrom(from, to, most, lead)
	}
	below := func(seq uint64) int {
		return sort.Search(len(a.list), func(i int) bool { return a.list[i].Seq >= seq })
	}
	return a.list[below(from):below(to)], to <= a.to, err
}

// facts answers a reckoning's questions. It leaves any error in *err.
func (d *Dossier) facts(v *View, r *Reckoning, census *counting.Census, err *error) counting.Facts {
	return counting.Facts{Census: census, Order: d.order(v, err), OwnTime: v.ownTime(err), Basis: func(c *counting.Claim, end uint64) *counting.Basis {
		b, walkErr := r.basis(v, &d.runs, c, census, end)
		*err = cmp.Or(*err, walkErr)
		return b
	}}
}

// RetractionOf returns the id of the retraction behind a claim that is Retracted.
func (d *Dossier) RetractionOf(v *View, r *Reckoning, i int) (id claim.ID, err error) {
	i = r.Retraction(i, d.facts(v, r, v.Census, &err))
	if err != nil {
		return id, err
	}
	return v.IDOf(d.Claims[i].Seq)
}

// span is Span, which goes over every claim, remembered.
func (r *Reckoning) span() (first, last uint64) {
	if r.spanned != r.Settled() {
		r.first, r.last = r.Span()
		r.spanned = r.Settled()
	}
	return r.first, r.last
}

// AllFates is Fates, remembered. The caller must not change them.
func (r *Reckoning) AllFates() []counting.Fate {
	if r.listed != r.Settled() {
		r.fates, r.listed = r.Fates(), r.Settled()
	}
	return r.fates
}

// WithReckoning calls fn with the fates of a finding's claims at a stage.
func (v *View) WithReckoning(s *Stage, census *counting.Census, fn func(*Dossier, *Reckoning) error) error {
	return v.WithDossier(s, func(d *Dossier, n int) error {
		r, err := d.reckon(v, s, n, census, true)
		if err != nil {
			return err
		}
		return fn(d, r)
	})
}

// order is view.order, which remembers the start of each hash that it reads. All the claims of one import have one clock, and may be judged many times.
func (d *Dossier) order(v *View, err *error) counting.Order {
	byID := v.Order(err)
	start := func(seq uint64) uint64 {
		start, known := d.hashes[seq]
		if known {
			return start
		}
		id, readErr := v.IDOf(seq)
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

// Order compares claims by id. Only where their clocks are equal must it read them. It leaves any error in *err.
func (v *View) Order(err *error) counting.Order {
	return func(a, b *counting.Claim) int {
		if a.Clock != b.Clock || a.Seq == b.Seq {
			return cmp.Compare(a.Clock, b.Clock)
		}
		idA, errA := v.IDOf(a.Seq)
		idB, errB := v.IDOf(b.Seq)
		*err = cmp.Or(*err, errA, errB)
		return idA.Compare(idB)
	}
}
