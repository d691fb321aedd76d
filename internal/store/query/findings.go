package query

import (
	"context"

	"tallowreach.example/echomem/internal/store/tally"
)

// FindingQuery picks findings. Every field that is set must match. Text is given as it was typed.
type FindingQuery struct {
	Subject, Prefix, Verdict string
	// Search is words that the subject must all hold, in any letter case, or else
	// the start of the finding's id or of the hash of one of its claims.
	Search                       string
	MinCount, MinCited, MinNodes int
	Since                        uint64 // the least LastAt
	ByCount                      bool
	Open                         bool // MinCount and ByCount go by OpenCount, and a finding whose resolve leaves none is left out
	Limit                        int
	After                        string
}

// Findings returns a page of findings and the cursor of the next, or "". Unless
// they are ByCount, they come newest first or, for a prefix, by subject. A prefix
// with another filter gives either order, whichever is cheaper.
func (q *Queries) Findings(ctx context.Context, query FindingQuery) (findings []Finding, next string, err error) {
	err = q.read(ctx, func(v *view) (err error) { findings, next, err = v.findings(query); return err })
	return findings, next, err
}

func (v *view) findings(q FindingQuery) (findings []Finding, next string, err error) {
	s := selection{v, newWording(q.Subject, q.Prefix, q.Verdict), Threshold{q.MinCount, q.MinCited, q.MinNodes, q.Open}, newSearch(q.Search), q.Since, pageLimit(q.Limit)}
	if s.search.named, err = v.named(s.search.id); err != nil {
		return nil, "", err
	}
	if q.ByCount {
		return s.byCount(q.After, pageLimit(q.Limit))
	}
	return page(v, q.After, q.Limit, s.source(), func(finding uint64) (Finding, bool, error) {
		return s.pick(finding, func(int) bool { return true })
	})
}

// selection is a FindingQuery at one moment.
type selection struct {
	*view
	wording
	Threshold
	search search
	since  uint64
	limit  int
}

// source returns the narrowest list that holds every match.
func (s *selection) source() list {
	if s.hasSubject {
		tag := tally.TagOf(s.verdict)
		wanted := func(other tally.VerdictTag) bool { return !s.hasVerdict || other == tag }
		return newestFirst(func(from uint64, fn func(uint64) bool) error {
			return s.ix.EachCard(tally.Filed(s.subject), from, s.limit+1, wanted, s.holding(fn))
		})
	}
	var lists []list
	dear := 0
	if s.search.wanted() {
		lists, dear = append(lists, newestFirst(s.searched(&s.search))), 1
	}
	if s.prefix != "" {
		lists = append(lists, s.prefixList(s.view))
	}
	if tally.Level(max(s.Threshold.witnesses(), s.MinCited)) > 0 {
		lists = append(lists, newestFirst(s.ix.Reaching(s.Threshold.witnesses(), s.MinCited)))
	}
	if s.hasVerdict {
		lists = append(lists, newestFirst(s.ix.WithVerdict(s.verdict)))
	}
	if len(lists) == 0 {
		lists = append(lists, newestFirst(s.ix.All()))
	}
	if s.since != 0 {
		return s.orTouched(lists, dear)
	}
	return shortest(lists, dear)
}

// orTouched is shortest, but prefers to a long list the findings of the claims
// since the time, if those are few. Both come newest first, so each page can choose afresh.
func (s *selection) orTouched(lists []list, dear int) list {
	const mostTouched = 1 << 19
	if s.prefix != "" || dear > 0 {
		return shortest(lists, dear)
	}
	return func(from []byte, fn func([]byte, uint64) bool) error {
		seqs, all, err := s.clockList(s.since, 0).gather(mostTouched)
		if err != nil {
			return err
		}
		if !all {
			choice, err := findShortest(lists, 0)
			if err != nil {
				return err
			}
			return lists[choice](from, fn)
		}
		for i, seq := range seqs {
			r, err := s.ix.Row(seq)
			if err != nil {
				return err
			}
			seqs[i] = r.Finding
		}
		return newestFirst(fallingOf(seqs))(from, fn)
	}
}

// pick returns a finding if it matches, and its count is wanted. The cheap tests come first.
func (s *selection) pick(finding uint64, wanted func(count int) bool) (f Finding, ok bool, err error) {
	at, err := s.latest(finding)
	if err != nil || at.dead || !s.within(&at.Sum) || at.Last.At < s.since {
		return f, false, err
	}
	if f, err = s.numbers(&at, s.census, true); err != nil || !f.Meets(s.Threshold) || f.LastAt < s.since || !wanted(s.countOf(&f)) {
		return f, false, err
	}
	err = s.describe(&f, finding)
	return f, s.matches(&f) && s.search.matches(&f, finding), err
}
