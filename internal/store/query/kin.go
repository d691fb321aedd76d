package query

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"strings"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/tally"
)

// kin is another finding whose subject is the same but for letter case.
type kin struct {
	Finding // its numbers and, if it is needed, its statement
	stage
	card tally.Card
}

// eachKin calls fn for every kin of a finding, or ends with the context's error.
func (e *Explanation) eachKin(v *view, finding uint64, fn func(*kin) error) (err error) {
	const batch = 1000
	read := 0
	visit := v.holding(func(other uint64) bool {
		k := &kin{card: *v.card}
		if k.stage, err = v.latest(other); err == nil && !k.dead && other != finding {
			if k.Finding, err = v.numbers(&k.stage, v.census, true); err == nil {
				err = fn(k)
			}
		}
		read++
		err = cmp.Or(err, v.pace(read))
		return err == nil
	})
	filed := tally.Filed(e.Finding.Subject)
	listErr := v.ix.EachCard(filed, math.MaxUint64, batch, nil, visit)
	if listErr == nil && err == nil {
		listErr = v.ix.EachCardInOtherCase(v.ctx, filed, batch, visit)
	}
	return cmp.Or(err, listErr)
}

// strongest keeps the findings that come first by strength, as far as a limit and MostQuoted go.
type strongest struct {
	list         []Finding
	limit, bytes int
	cut          *Finding // the first that was left out
}

// byNumbers puts the highest count first, and among equals the one that was seen last.
func byNumbers(a, b *Finding) int {
	return cmp.Or(cmp.Compare(b.Count, a.Count), cmp.Compare(b.LastAt, a.LastAt))
}

func byStrength(a, b Finding) int { return cmp.Or(byNumbers(&a, &b), bytes.Compare(a.ID[:], b.ID[:])) }

// mayTake reports whether a finding's numbers leave it a chance.
func (s *strongest) mayTake(f *Finding) bool { return s.cut == nil || byNumbers(f, s.cut) <= 0 }

func (s *strongest) add(f Finding) {
	if s.cut != nil && byStrength(f, *s.cut) > 0 {
		return
	}
	i, _ := slices.BinarySearchFunc(s.list, f, byStrength)
	s.list, s.bytes = slices.Insert(s.list, i, f), s.bytes+f.size()
	for last := len(s.list) - 1; last >= s.limit || s.bytes > MostQuoted; last-- {
		s.list, s.cut, s.bytes = s.list[:last], new(s.list[last]), s.bytes-s.list[last].size()
	}
}

// compare fills in the finding, and what other findings say of its subject.
// It reads the statement only of one that could be listed.
func (e *Explanation) compare(v *view, s *stage, limit int) (err error) {
	if e.Finding, err = v.whole(s); err != nil {
		return err
	}
	own, rivals, similar, latest := &e.Finding, strongest{limit: limit}, strongest{limit: limit}, map[string][]word{}
	subject, verdict, tag := claim.NormalSubject(own.Subject), claim.NormalVerdict(own.Verdict), tally.TagOf(own.Verdict)
	err = e.eachKin(v, s.finding, func(k *kin) error {
		heard, err := e.mayHaveWitness(v, k)
		if err == nil && !heard && k.card.Tag != tag && !rivals.mayTake(&k.Finding) {
			return nil
		} else if err == nil && !k.describeBy(&k.card) {
			err = v.describe(&k.Finding, k.finding)
		}
		if err != nil {
			return err
		}
		sameVerdict := k.card.Tag == tag && claim.NormalVerdict(k.Verdict) == verdict
		if sameVerdict && !k.Withheld && !own.Withheld && strings.EqualFold(k.Body, own.Body) {
			similar.add(k.Finding)
		} else if k.Subject == own.Subject || claim.NormalSubject(k.Subject) == subject {
			rivals.add(k.Finding)
			if heard && !sameVerdict && k.Verdict != "" {
				return e.hearRival(v, k, latest)
			}
		}
		return nil
	})
	e.Rivals, e.Similar, e.More = rivals.list, similar.list, e.More || rivals.cut != nil || similar.cut != nil
	if err == nil && len(latest) > 0 {
		err = e.findChanged(v, s, latest, limit)
	}
	return err
}

// mayHaveWitness reports whether one of the witnesses may have a standing claim in another finding.
func (e *Explanation) mayHaveWitness(v *view, k *kin) (bool, error) {
	if k.Count == 0 || k.head.Thinned() {
		return k.Count > 0, nil
	}
	if enrolment, one := k.Own.Only(); one {
		return e.hasWitness(v.census.Name(enrolment)), nil
	}
	members, err := v.ix.Graph.Members(k.Own)
	for enrolment := range members.All() {
		if e.hasWitness(v.census.Name(enrolment)) {
			return true, nil
		}
	}
	return false, err
}

func (e *Explanation) hasWitness(origin string) bool {
	_, found := slices.BinarySearchFunc(e.Witnesses, origin, func(w Witness, name string) int { return strings.Compare(w.Origin, name) })
	return found
}
