package query

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/standing"
	"tallowreach.example/echomem/internal/store/tally"
)

// kin is another finding whose subject is the same but for letter case.
type kin struct {
	Finding // its numbers and, if it is needed, its statement
	stage
	card tally.Card
}

// kinOf returns the kin of a finding, highest count first.
func (e *Explanation) kinOf(v *view, finding uint64) (all []*kin, err error) {
	const mostKin = 1000
	add := v.holding(func(other uint64) bool {
		k := &kin{card: *v.card}
		if k.stage, err = v.latest(other); err == nil && !k.dead && other != finding {
			k.Finding, err = v.numbers(&k.stage, v.census, true)
			all = append(all, k)
		}
		e.More = e.More || len(all) == mostKin
		return err == nil && len(all) < mostKin
	})
	filed := tally.Filed(e.Finding.Subject)
	listErr := v.ix.EachCard(filed, math.MaxUint64, mostKin+1, nil, add)
	if listErr == nil && err == nil && len(all) < mostKin {
		listErr = v.ix.EachCardInOtherCase(filed, mostKin, add)
	}
	slices.SortStableFunc(all, func(a, b *kin) int { return cmp.Compare(b.Count, a.Count) })
	return all, cmp.Or(err, listErr)
}

// compare fills in the finding, and what other findings say of its subject.
// It reads the statement only of one that could be listed.
func (e *Explanation) compare(v *view, s *stage, limit int) (err error) {
	if e.Finding, err = v.whole(s); err != nil {
		return err
	}
	all, err := e.kinOf(v, s.finding)
	if err != nil {
		return err
	}
	own, most := &e.Finding, min(limit, mostRivals)
	subject, verdict, tag := claim.NormalSubject(own.Subject), claim.NormalVerdict(own.Verdict), tally.TagOf(own.Verdict)
	var dissent []*kin
	for _, k := range all {
		heard, err := e.mayHaveWitness(v, k)
		if err == nil && !heard && k.card.Tag != tag && len(e.Rivals) > most {
			continue
		} else if err == nil && !k.describeBy(&k.card) {
			err = v.describe(&k.Finding, k.finding)
		}
		if err != nil {
			return err
		}
		sameVerdict := k.card.Tag == tag && claim.NormalVerdict(k.Verdict) == verdict
		if sameVerdict && !k.Withheld && !own.Withheld && strings.EqualFold(k.Body, own.Body) {
			e.Similar = append(e.Similar, k.Finding)
		} else if k.Subject == own.Subject || claim.NormalSubject(k.Subject) == subject {
			if e.Rivals = append(e.Rivals, k.Finding); heard && !sameVerdict && k.Verdict != "" {
				dissent = append(dissent, k)
			}
		}
	}
	e.Rivals, e.Similar = cut(e, e.Rivals, most), cut(e, e.Similar, most)
	if len(dissent) > 0 {
		err = e.findChanged(v, s, cut(e, dissent, mostRivals), limit)
	}
	return err
}

// mayHaveWitness reports whether one of the witnesses may have a standing claim in another finding.
func (e *Explanation) mayHaveWitness(v *view, k *kin) (bool, error) {
	if k.Count == 0 || k.head.Thinned() {
		return k.Count > 0, nil
	}
	isWitness := func(enrolment uint32) bool {
		_, found := slices.BinarySearchFunc(e.Witnesses, v.census.Name(enrolment), func(w Witness, name string) int { return strings.Compare(w.Origin, name) })
		return found
	}
	if enrolment, one := k.Own.Only(); one {
		return isWitness(enrolment), nil
	}
	members, err := v.ix.Graph.Members(k.Own)
	for enrolment := range members.All() {
		if isWitness(enrolment) {
			return true, nil
		}
	}
	return false, err
}

// findChanged finds the witnesses whose latest standing claim, among this finding's and some others', is in another.
func (e *Explanation) findChanged(v *view, s *stage, others []*kin, limit int) (err error) {
	type word struct {
		standing.Claim
		in *kin // nil for this finding
	}
	latest, order := map[string]word{}, v.order(&err)
	hear := func(s *stage, in *kin) error {
		return v.withReckoning(s, v.census, func(d *dossier, r *reckoning) error {
			for i, c := range d.claims[:r.Len()] {
				if r.Fate(i) != standing.Stands {
					continue
				}
				name := v.census.Name(c.Enrolment)
				if held, seen := latest[name]; !seen && in == nil || seen && order(&c, &held.Claim) > 0 {
					latest[name] = word{c, in}
				}
			}
			return nil
		})
	}
	readErr := hear(s, nil)
	for i := 0; i < len(others) && readErr == nil; i++ {
		readErr = hear(&others[i].stage, others[i])
	}
	for _, w := range e.Witnesses {
		if last := latest[w.Origin]; last.in != nil && readErr == nil {
			w.ID, readErr = v.idOf(last.Seq)
			e.Changed = append(e.Changed, Changed{w, last.At, last.in.ID, last.in.Verdict})
		}
	}
	e.Changed = cut(e, e.Changed, limit)
	return cmp.Or(err, readErr)
}
