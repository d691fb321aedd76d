package explain

import (
	"cmp"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/store/tally"
)

// word is what one origin stands by in one finding.
type word struct {
	last        counting.Claim
	conclusions []uint64        // their seqs
	findings    []uint64        // that one, or those of a group
	id          claim.FindingID // of a rival
	verdict     string          // likewise
}

// wordsIn returns the word of each origin that a finding counts.
func wordsIn(v *query.View, s *query.Stage) (map[string]word, error) {
	words := map[string]word{}
	return words, v.WithEvaluation(s, v.SignerTable, gatherWords(v, words, []uint64{s.Number}))
}

// gatherWords returns a function that fills in words from an evaluation of some findings.
func gatherWords(v *query.View, words map[string]word, findings []uint64) func(*query.StepCache, *query.Evaluation) error {
	return func(d *query.StepCache, r *query.Evaluation) (err error) {
		order := v.Order(&err)
		for i, c := range d.Claims[:r.Len()] {
			if r.Status(i) != counting.Stands {
				continue
			}
			name := v.SignerTable.Name(c.Enrolment)
			w, seen := words[name]
			if !seen || order(&c, &w.last) > 0 {
				w.last, w.findings = c, findings
			}
			if c.Derives() {
				w.conclusions = append(w.conclusions, c.Seq)
			}
			words[name] = w
		}
		return err
	}
}

// hearRival adds to each witness's words the one that it has in a finding with another verdict.
func (e *Explanation) hearRival(v *query.View, k *kin, byWitness map[string][]word) error {
	words, err := wordsIn(v, &k.Stage)
	for origin, w := range words {
		if e.hasWitness(origin) {
			w.id, w.verdict = k.ID, k.Verdict
			byWitness[origin] = append(byWitness[origin], w)
		}
	}
	return err
}

// findChangedInGroup is findChanged for the witnesses of a finding's group, over all its subjects.
func (e *Explanation) findChangedInGroup(v *query.View, f *query.Finding, number uint64, limit int) error {
	group, err := v.Joining().GroupOf(f.Subject)
	here, elsewhere := map[string]word{}, map[string][]word{}
	hasVerdict := func(c *tally.CoveringEntry) bool { return c.BodyTag == 0 }
	for i := 0; err == nil && i < len(group.Subjects); i++ {
		subject := group.Subjects[i]
		err = eachKin(v, subject, number, hasVerdict, func(k *kin) error {
			if heard, err := e.mayHaveWitness(v, k); !heard || err != nil {
				return err
			}
			err := v.Describe(&k.Finding, k.Number)
			if isRival := k.Verdict != "" && claim.NormalVerdict(k.Verdict) != claim.NormalVerdict(f.Verdict); err != nil || !isRival || k.Subject != subject {
				return err
			}
			return e.hearRival(v, k, elsewhere)
		})
	}
	if err != nil || len(elsewhere) == 0 {
		return err
	}
	members, _, err := v.Joining().AppendMembers(nil, number)
	if err = cmp.Or(err, v.Joining().WithEvaluation(f, number, gatherWords(v, here, members))); err != nil {
		return err
	}
	return e.findChanged(v, here, elsewhere, limit)
}

// findChanged finds the witnesses that have given another verdict since their last word here.
func (e *Explanation) findChanged(v *query.View, here map[string]word, elsewhere map[string][]word, limit int) (err error) {
	for i := 0; i < len(e.Witnesses) && len(e.Changed) <= limit && err == nil; i++ {
		witness := e.Witnesses[i]
		old, stands := here[witness.Origin]
		if !stands { // a witness of a claim, which has no verdict in that claim's finding to change
			continue
		}
		var change *word
		if change, err = changeFrom(v, old, elsewhere[witness.Origin]); change != nil && err == nil {
			witness.ID, err = v.IDOf(change.last.Seq)
			e.Changed = append(e.Changed, Changed{witness, change.last.At, change.id, change.verdict})
		}
	}
	e.Changed = cut(e, e.Changed, limit)
	return err
}

// changeFrom returns the latest of an origin's other words that takes the place of one, or nil. A verdict that was
// concluded from another does not take its place, nor the other way round: "exploitable" needs its "reported".
func changeFrom(v *query.View, old word, others []word) (change *word, err error) {
	order := v.Order(&err)
	slices.SortFunc(others, func(a, b word) int { return order(&b.last, &a.last) })
	for i := 0; i < len(others) && err == nil; i++ {
		other := &others[i]
		if order(&other.last, &old.last) < 0 {
			break
		}
		builds, errBuilds := restsOn(v, other.conclusions, old.findings)
		supports, errSupports := restsOn(v, old.conclusions, other.findings)
		err = cmp.Or(err, errBuilds, errSupports)
		if !builds && !supports {
			return other, err
		}
	}
	return nil, err
}

// restsOn reports whether any of some claims has an ancestor in some findings. It leaves out what came before the first claim of those.
func restsOn(v *query.View, seqs, findings []uint64) (bool, error) {
	queue, seen, first := slices.Clone(seqs), map[uint64]bool{}, slices.Min(findings)
	for i := 0; i < len(queue); i++ {
		held, err := v.Load(queue[i])
		if err = cmp.Or(err, v.Pace(i)); err != nil {
			return false, err
		}
		for _, id := range held.Parents {
			seq, _, err := v.SeqOf(&id)
			if err != nil {
				return false, err
			} else if seq < first || seen[seq] {
				continue
			}
			seen[seq] = true
			parent, err := v.Index.Row(seq)
			if err != nil || slices.Contains(findings, parent.Finding) {
				return err == nil, err
			} else if parent.Kind != claim.Observe {
				queue = append(queue, seq)
			}
		}
	}
	return false, nil
}
