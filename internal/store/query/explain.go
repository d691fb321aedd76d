package query

import (
	"cmp"
	"context"
	"maps"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/lineage"
)

// Explanation says why a finding or a claim has its count. That of a claim is about
// the roots beneath it, but for Finding, Changed, Rivals and Similar.
type Explanation struct {
	Finding   Finding
	Claim     Resolved  // if one was asked about
	Witnesses []Witness // one for each counted origin; those without Testimony have no ID
	// Testimony is the claims of the first Witnesses, as far as the limit and MostQuoted go. In that of a
	// finding each has only what it says itself.
	Testimony []Resolved
	// Standing is those of them with a claim that is not withdrawn, and OwnEvidence
	// those that gave some evidence which no earlier origin gave.
	Standing, OwnEvidence int
	Shared                []SharedEvidence // among all the witnesses' claims, the most shared first
	Uncounted             []Uncounted
	Changed               []Changed
	// Rivals are the other findings on the subject. Similar are those that make the
	// same statement but for letter case or an old spelling. Both come highest count first.
	Rivals, Similar []Finding
	More            bool // a list was cut, or there is too much evidence to compare it all
}

// Uncounted is an origin none of whose claims stands, and the latest of them.
type Uncounted struct {
	Witness
	Reason Reason
	By     claim.ID // the retraction, or the claim whose run it copies
	CopyOf string   // the origin of that claim
}

// Changed is a witness's latest standing claim on the subject, where that has another verdict.
type Changed struct {
	Witness
	At      uint64
	Finding claim.FindingID
	Verdict string
}

// ExplainFinding explains a finding, with at most limit in each list but Witnesses.
func (q *Queries) ExplainFinding(ctx context.Context, id claim.FindingID, limit int) (Explanation, error) {
	return answer(ctx, q, func(v *view) (e Explanation, err error) {
		s, err := v.find(&id)
		if err != nil {
			return e, err
		}
		var w *weighing
		var witnesses map[uint32]uint64
		var fates []counting.Fate
		err = v.withReckoning(&s, v.census, func(d *dossier, r *reckoning) error {
			w, fates = d.weighing(v, r.Len(), r.Settled(), v.census), r.allFates()
			witnesses = r.Witnesses()
			return e.findUncounted(v, d, fates, limit, func(i int, u *Uncounted) (err error) {
				if fates[i] == counting.Retracted {
					u.By, err = d.retractionOf(v, r, i)
					return err
				}
				original, err := d.original(v, r, i)
				u.By, u.CopyOf = original.ID, original.Origin
				return err
			})
		})
		e.Standing = len(witnesses)
		if err == nil {
			err = e.hear(v, witnesses, limit, v.statement)
		}
		if err == nil {
			err = e.weigh(w, s.finding, fates, func(i int) bool { return fates[i] == counting.Stands }, limit)
		}
		if err == nil {
			err = e.compare(v, &s, limit)
		}
		return e, err
	})
}

// ExplainClaim explains an accepted claim, with at most limit in each list but Witnesses.
func (q *Queries) ExplainClaim(ctx context.Context, id claim.ID, limit int) (Explanation, error) {
	return answer(ctx, q, func(v *view) (e Explanation, err error) {
		row, err := v.rowOf(&id)
		if err != nil {
			return e, err
		}
		roots, witnesses, sweep, err := v.roots(&row)
		e.Standing = roots.Standing
		if err == nil {
			e.Claim, err = v.resolve(row.Seq)
		}
		if err == nil {
			err = e.hear(v, witnesses, limit, v.resolve)
		}
		if err != nil {
			return e, err
		}
		d, fates, retractions, err := v.dossierOfRoots(sweep)
		if err != nil {
			return e, err
		}
		counts := func(i int) bool { return fates[i] != counting.Revoked }
		err = e.findUncounted(v, d, fates, limit, func(i int, u *Uncounted) error { u.By = retractions[i]; return nil })
		if err == nil {
			err = e.weigh(d.weighing(v, len(fates), 0, v.census), row.Finding, fates, counts, limit)
		}
		if err != nil {
			return e, err
		}
		s, err := v.latest(row.Finding)
		if err == nil {
			err = e.compare(v, &s, limit)
		}
		return e, err
	})
}

// MostQuoted bounds the bytes of the blocks in Testimony.
const MostQuoted = 4 << 20

// hear fills in the witnesses from the claim of each origin, and quotes the first of those.
func (e *Explanation) hear(v *view, seqs map[uint32]uint64, limit int, quote func(seq uint64) (Resolved, error)) error {
	origins, quoted := byName(v, seqs), 0
	e.Witnesses, e.Testimony = make([]Witness, len(origins)), make([]Resolved, 0, min(len(origins), limit))
	for i, origin := range origins {
		w := &e.Witnesses[i]
		w.Origin = v.census.Name(origin)
		if i >= limit || quoted > MostQuoted {
			continue
		}
		r, err := quote(seqs[origin])
		if err != nil {
			return err
		}
		e.Testimony, w.ID, quoted = append(e.Testimony, r), r.ID, quoted+r.Block.Size()
	}
	return nil
}

// dossierOfRoots gathers roots as if they were one finding's, with their fates and retractions.
func (v *view) dossierOfRoots(sweep *lineage.Sweep) (d *dossier, fates []counting.Fate, retractions map[int]claim.ID, err error) {
	d, retractions = new(dossier), map[int]claim.ID{}
	withdrawals := v.withdrawals()
	for seq := range sweep.Roots() {
		row, err := v.ix.Row(seq)
		if err = cmp.Or(err, v.pace(len(fates))); err != nil {
			return nil, nil, nil, err
		}
		fate, by, err := withdrawals.of(&row)
		if err = cmp.Or(err, d.add(v, &row)); err != nil {
			return nil, nil, nil, err
		}
		if v.census.Revoked(row.Signer) {
			fate = counting.Revoked
		} else if fate == counting.Retracted {
			retractions[len(fates)] = by
		}
		fates = append(fates, fate)
	}
	return d, fates, retractions, nil
}

// findUncounted fills in the uncounted, from some claims and their fates. cause fills in what lies behind one that is Retracted or Copied.
func (e *Explanation) findUncounted(v *view, d *dossier, fates []counting.Fate, limit int, cause func(i int, u *Uncounted) error) (err error) {
	var stands lineage.Set
	latest, order := map[uint32]int{}, v.order(&err)
	for i, fate := range fates {
		origin := v.census.Origin(d.claims[i].Enrolment)
		if fate == counting.Stands {
			stands.Add(origin)
		} else if !d.claims[i].States() {
			continue
		} else if held, seen := latest[origin]; !seen || order(&d.claims[i], &d.claims[held]) > 0 {
			latest[origin] = i
		}
	}
	maps.DeleteFunc(latest, func(origin uint32, _ int) bool { return stands.Has(origin) })
	for _, origin := range cut(e, byName(v, latest), limit) {
		i := latest[origin]
		u := Uncounted{Witness: Witness{Origin: v.census.Name(origin)}, Reason: reasons[fates[i]]}
		if err == nil {
			u.ID, err = v.idOf(d.claims[i].Seq)
		}
		if err == nil && (fates[i] == counting.Retracted || fates[i] == counting.Copied) {
			err = cause(i, &u)
		}
		e.Uncounted = append(e.Uncounted, u)
	}
	return err
}

// weigh fills in what is said of the evidence.
func (e *Explanation) weigh(w *weighing, finding uint64, fates []counting.Fate, counts func(i int) bool, limit int) error {
	var counted lineage.Set
	for i := range fates {
		if counts(i) {
			counted.Add(w.originOf(int32(i)))
		}
	}
	return w.do(finding, func() (err error) {
		if e.OwnEvidence, err = w.ownEvidence(counts); err != nil {
			return err
		}
		var more bool
		e.Shared, more, err = w.sharedEvidence(limit, func(i int) bool { return fates[i] != counting.Inert && counted.Has(w.originOf(int32(i))) })
		e.More = e.More || more
		return err
	})
}

// cut shortens a list of an explanation.
func cut[T any](e *Explanation, list []T, limit int) []T {
	e.More = e.More || len(list) > limit
	return list[:min(len(list), limit)]
}
