package query

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/similar"
)

// Match is the most witnessed of a subject's findings that are like a question, with the score of the most alike.
type Match struct {
	Finding
	Score float64
	Why   string
}

// SimilarTo returns the findings that are most like a statement, best first.
func (q *Queries) SimilarTo(ctx context.Context, asked similar.Statement, limit int) ([]Match, error) {
	return Answer(ctx, q, func(v *View) ([]Match, error) { return v.similar(asked, nil, limit) })
}

// SimilarToFinding is SimilarTo for a finding's text, or that of one of its claims. It leaves out the finding's own subject and group.
func (q *Queries) SimilarToFinding(ctx context.Context, id claim.FindingID, said *similar.Statement, limit int) ([]Match, error) {
	return Answer(ctx, q, func(v *View) ([]Match, error) {
		s, err := v.Find(&id)
		if err != nil {
			return nil, err
		}
		own, err := v.WholeFinding(&s)
		if err == nil && said == nil {
			said = new(similar.Statement)
			*said, err = v.textOf(s.Number)
		}
		if err != nil {
			return nil, err
		}
		return v.similar(*said, &ownFinding{own, s.Number}, limit)
	})
}

type ownFinding struct {
	Finding
	number uint64
}

func (own *ownFinding) includes(f Finding) bool {
	return own != nil && (f.Subject == own.Subject || slices.Contains(own.Members(), f.ID))
}

func (v *View) similar(asked similar.Statement, own *ownFinding, limit int) (matches []Match, err error) {
	omitted, err := v.withheldFindings()
	if err != nil {
		return nil, err
	} else if own != nil {
		omitted[own.number] = true
	}
	var readErr error
	x := v.Index.Similar()
	x.Read = v.textOf
	x.Shows = func(finding uint64) bool {
		if omitted[finding] || !v.WasDropped(finding) {
			return !omitted[finding]
		}
		h, err := v.Index.Head(finding)
		readErr = cmp.Or(readErr, err)
		return !v.WasDropped(h.Representative)
	}
	// An import would put the question in this finding, however common its frames are.
	var named []uint64
	imported, found, err := v.Index.Find(new(claim.FindingOf(asked.Subject, "reported", "")))
	if err != nil {
		return nil, err
	} else if found && x.Shows(imported) {
		named = append(named, imported)
	}
	ranked, err := x.Search(asked, named...)
	if err = cmp.Or(readErr, err); err != nil {
		return nil, err
	}
	for _, m := range ranked {
		alike, err := v.wholeFindings(append([]uint64{m.Finding}, m.Others...))
		if err != nil {
			return nil, err
		} else if !slices.ContainsFunc(alike, own.includes) {
			matches = append(matches, Match{slices.MaxFunc(alike, byJoinedCount), m.Score, m.Why})
		}
		if len(matches) == limit {
			break
		}
	}
	return matches, nil
}

func byJoinedCount(a, b Finding) int { return cmp.Compare(a.Joined().Count, b.Joined().Count) }

func (v *View) wholeFindings(numbers []uint64) ([]Finding, error) {
	findings := make([]Finding, len(numbers))
	for i, number := range numbers {
		s, err := v.Latest(number)
		if err == nil {
			findings[i], err = v.WholeFinding(&s)
		}
		if err != nil {
			return nil, err
		}
	}
	return findings, nil
}

// withheldFindings returns those whose first claim's body is withheld, and a few seqs that are no finding's.
func (v *View) withheldFindings() (map[uint64]bool, error) {
	h, err := v.hidden()
	findings := make(map[uint64]bool, len(h.seqs))
	for seq := range h.seqs {
		findings[seq] = true
	}
	for id := range h.findings {
		finding, found, findErr := v.Index.Find(&id)
		if err = cmp.Or(err, findErr); found {
			findings[finding] = true
		}
	}
	return findings, err
}

// textOf returns what a finding's first claim says or, once that has expired, its representative. A withheld body is empty.
func (v *View) textOf(finding uint64) (similar.Statement, error) {
	held, err := v.representativeOf(finding)
	if err = cmp.Or(err, v.Ctx.Err()); err != nil {
		return similar.Statement{}, err
	}
	r := Resolved{ID: held.ID, Source: held.ID, Finding: held.Finding()}
	r.Body = held.Body
	err = v.hide(&r, true)
	return similar.Statement{Subject: strings.Clone(held.Subject), Body: r.Body}, err
}
