package query

import (
	"cmp"
	"context"
	"maps"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/lineage"
	"tallowreach.example/echomem/internal/store/standing"
)

// Explanation says why a finding or a claim has its count. That of a claim is about
// the roots beneath it, but for Finding, Changed, Rivals and Similar.
type Explanation struct {
	Finding   Finding
	Witnesses []Witness // one for each counted origin; those past the limit have no ID
	// Standing is those of them with a claim that is not withdrawn, and OwnEvidence
	// those that gave some evidence which no earlier origin gave.
	Standing, OwnEvidence int
	Shared                []SharedEvidence // among all the witnesses' claims, the most shared first
	Uncounted             []Uncounted
	Changed               []Changed
	// Rivals are the other findings on the subject. Similar are those that make the
	// same statement but for letter case or an old spelling. Both come highest count first.
	Rivals, Similar []Finding
	More            bool // a list was cut, or a claim has too many roots to read all their evidence
}

// Reason says why a claim does not stand.
type Reason string

var reasons = map[standing.Fate]Reason{
	standing.Retracted: "retracted", standing.Voided: "voided", standing.Revoked: "revoked", standing.Copied: "copied",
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

// mostRivals bounds Rivals and Similar, and mostRoots the roots whose evidence is read.
const mostRivals, mostRoots = 100, 20_000

// ExplainFinding explains a finding, with at most limit in each list but Witnesses.
func (q *Queries) ExplainFinding(ctx context.Context, id claim.FindingID, limit int) (Explanation, error) {
	return answer(ctx, q, func(v *view) (e Explanation, err error) {
		s, err := v.find(&id)
		if err != nil {
			return e, err
		}
		if e.Witnesses, err = v.witnessesOf(&s, limit); err != nil {
			return e, err
		}
		e.Standing = len(e.Witnesses)
		err = v.withReckoning(&s, func(d *dossier, r *standing.Reckoning) error {
			fates := r.Fates()
			counts := func(i int) bool { return fates[i] == standing.Stands }
			return e.weigh(v, d, fates, counts, limit, func(i int, u *Uncounted) (err error) {
				cause := &d.claims[r.Cause(i)]
				if fates[i] == standing.Copied {
					u.CopyOf = v.census.Name(cause.Enrolment)
				}
				u.By, err = v.idOf(cause.Seq)
				return err
			})
		})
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
		roots, sweep, err := v.roots(&row, limit)
		if err != nil {
			return e, err
		}
		e.Witnesses, e.Standing, e.More = roots.Witnesses, roots.Standing, roots.Roots > mostRoots
		d, fates, retractions, err := v.dossierOfRoots(sweep)
		if err != nil {
			return e, err
		}
		counts := func(i int) bool { return fates[i] != standing.Revoked }
		err = e.weigh(v, d, fates, counts, limit, func(i int, u *Uncounted) error { u.By = retractions[i]; return nil })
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

// dossierOfRoots gathers roots as if they were one finding's, with their fates and retractions.
func (v *view) dossierOfRoots(sweep *lineage.Sweep) (d *dossier, fates []standing.Fate, retractions map[int]claim.ID, err error) {
	d, retractions = new(dossier), map[int]claim.ID{}
	for seq := range sweep.Roots() {
		if len(fates) == mostRoots {
			break
		}
		row, err := v.ix.Row(seq)
		if err = cmp.Or(err, v.pace(len(fates))); err != nil {
			return nil, nil, nil, err
		}
		fate, by, err := v.withdrawal(&row, func() (claim.ID, error) { return v.idOf(seq) })
		if err = cmp.Or(err, d.add(v, &row)); err != nil {
			return nil, nil, nil, err
		}
		if v.census.Revoked(row.Signer) {
			fate = standing.Revoked
		} else if fate == standing.Retracted {
			retractions[len(fates)] = by
		}
		fates = append(fates, fate)
	}
	return d, fates, retractions, nil
}

// weigh fills in what is said of the evidence and the uncounted, from some claims
// and their fates. cause fills in what lies behind one that is Retracted or Copied.
func (e *Explanation) weigh(
	v *view, d *dossier, fates []standing.Fate, counts func(i int) bool, limit int, cause func(i int, u *Uncounted) error,
) (err error) {
	var counted, stands lineage.Set
	latest, order := map[uint32]int{}, v.order(&err)
	for i, fate := range fates {
		origin := v.census.Origin(d.claims[i].Enrolment)
		if counts(i) {
			counted.Add(origin)
		}
		if fate == standing.Stands {
			stands.Add(origin)
		} else if fate == standing.Inert {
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
		if err == nil && (fates[i] == standing.Retracted || fates[i] == standing.Copied) {
			err = cause(i, &u)
		}
		e.Uncounted = append(e.Uncounted, u)
	}
	if err != nil {
		return err
	}
	if e.OwnEvidence, err = d.ownEvidence(v, len(fates), v.census, counts); err != nil {
		return err
	}
	var more bool
	e.Shared, more, err = d.sharedEvidence(v, len(fates), limit, func(i int) bool {
		return d.claims[i].Role == standing.Own && counted.Has(v.census.Origin(d.claims[i].Enrolment))
	})
	e.More = e.More || more
	return err
}

// cut shortens a list of an explanation.
func cut[T any](e *Explanation, list []T, limit int) []T {
	e.More = e.More || len(list) > limit
	return list[:min(len(list), limit)]
}
