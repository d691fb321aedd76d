package explain

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"strings"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/store/tally"
)

// kin is another finding whose subject is the same but for letter case.
type kin struct {
	query.Finding // its numbers and, if it is needed, its statement
	query.Stage
	coveringEntry tally.CoveringEntry
}

// eachKin calls fn for every kin on a subject, but for one finding, whose covering entry matters, or ends with the context's error.
func eachKin(v *query.View, subject string, finding uint64, matters func(*tally.CoveringEntry) bool, fn func(*kin) error) (err error) {
	const batch = 1000
	read := 0
	visit := v.Holding(func(other uint64) bool {
		read++
		if err = v.Pace(read); err != nil || !matters(v.CoveringEntry) {
			return err == nil
		}
		k := &kin{coveringEntry: *v.CoveringEntry}
		if k.Stage, err = v.Latest(other); err == nil && !k.Dead && other != finding {
			if k.Finding, err = v.Numbers(&k.Stage, v.SignerTable, true); err == nil {
				err = fn(k)
			}
		}
		return err == nil
	})
	filed := tally.Filed(subject)
	listErr := v.Index.EachCoveringEntry(filed, math.MaxUint64, batch, nil, visit)
	if listErr == nil && err == nil {
		listErr = v.Index.EachCoveringEntryInOtherCase(v.Ctx, filed, batch, visit)
	}
	return cmp.Or(err, listErr)
}

// strongest keeps the findings that come first by strength, as far as a limit and MostQuoted go.
type strongest struct {
	list         []query.Finding
	limit, bytes int
	cut          *query.Finding // the first that was left out
}

// byNumbers puts the highest count first, and among equals the one that was seen last.
func byNumbers(a, b *query.Finding) int {
	return cmp.Or(cmp.Compare(b.Count, a.Count), cmp.Compare(b.LastAt, a.LastAt))
}

func byStrength(a, b query.Finding) int {
	return cmp.Or(byNumbers(&a, &b), bytes.Compare(a.ID[:], b.ID[:]))
}

// mayTake reports whether a finding's numbers leave it a chance.
func (s *strongest) mayTake(f *query.Finding) bool { return s.cut == nil || byNumbers(f, s.cut) <= 0 }

// mayTakeCoveringEntry is mayTake by the most that a covering entry allows, which costs no read.
func (s *strongest) mayTakeCoveringEntry(c *tally.CoveringEntry) bool {
	return !c.Whole || c.Step.Irregular || s.mayTake(&query.Finding{Count: int(c.Step.Own.Size), LastAt: c.Step.Last.At})
}

func (s *strongest) add(f query.Finding) {
	if s.cut != nil && byStrength(f, *s.cut) > 0 {
		return
	}
	i, _ := slices.BinarySearchFunc(s.list, f, byStrength)
	s.list, s.bytes = slices.Insert(s.list, i, f), s.bytes+f.Size()
	for last := len(s.list) - 1; last >= s.limit || s.bytes > MostQuoted; last-- {
		s.list, s.cut, s.bytes = s.list[:last], new(s.list[last]), s.bytes-s.list[last].Size()
	}
}

// compare fills in the finding, and what other findings say of its subject.
// It reads the statement only of one that could be listed.
func (e *Explanation) compare(v *query.View, s *query.Stage, limit int) (err error) {
	if e.Finding, err = v.WholeFinding(s); err != nil {
		return err
	}
	if err = e.findGroup(v, limit); err != nil || e.Finding.SameAs != "" {
		return err
	}
	own, rivals, similar, latest := &e.Finding, strongest{limit: limit}, strongest{limit: limit}, map[string][]word{}
	subject, verdict, tag := claim.NormalSubject(own.Subject), claim.NormalVerdict(own.Verdict), tally.TagOf(own.Verdict)
	body := tally.BodyTagOf(own.Body)
	// A finding with no verdict is nobody's change of mind.
	matters := func(c *tally.CoveringEntry) bool {
		return c.BodyTag == 0 || c.BodyTag == body || rivals.mayTakeCoveringEntry(c)
	}
	err = eachKin(v, own.Subject, s.Number, matters, func(k *kin) error {
		heard, err := e.mayHaveWitness(v, k)
		if err == nil && !heard && k.coveringEntry.Tag != tag && !rivals.mayTake(&k.Finding) {
			return nil
		} else if err == nil && !k.DescribeBy(&k.coveringEntry) {
			err = v.Describe(&k.Finding, k.Number)
		}
		if err != nil || k.SameAs != "" {
			return err
		}
		sameVerdict := k.coveringEntry.Tag == tag && claim.NormalVerdict(k.Verdict) == verdict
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
	err = cmp.Or(err, v.JoinAll(e.Rivals), v.JoinAll(e.Similar))
	if err != nil || len(latest) == 0 {
		return err
	}
	here, err := wordsIn(v, s)
	if err != nil {
		return err
	}
	return e.findChanged(v, here, latest, limit)
}

// mayHaveWitness reports whether one of the witnesses may have a standing claim in another finding.
func (e *Explanation) mayHaveWitness(v *query.View, k *kin) (bool, error) {
	if k.Count == 0 || k.Head.Thinned() {
		return k.Count > 0, nil
	}
	if enrolment, one := k.Own.Only(); one {
		return e.hasWitness(v.SignerTable.Name(enrolment)), nil
	}
	members, err := v.Index.Graph.Members(k.Own)
	for enrolment := range members.All() {
		if e.hasWitness(v.SignerTable.Name(enrolment)) {
			return true, nil
		}
	}
	return false, err
}

func (e *Explanation) hasWitness(origin string) bool {
	_, found := e.placeOf(origin)
	return found
}

func (e *Explanation) placeOf(origin string) (int, bool) {
	return slices.BinarySearchFunc(e.Witnesses, origin, func(w query.Witness, name string) int { return strings.Compare(w.Origin, name) })
}
