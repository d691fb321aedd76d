package tally

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"tallowreach.example/echomem/claim"
)

// Finding is one statement and its numbers. Body is empty where there is a
// verdict, since each of its claims may then have its own.
type Finding struct {
	ID                     claim.FindingID
	Subject, Verdict, Body string
	Count                  int // origins that observed it
	Cited                  int // origins at or beneath any of its claims
	Claims, Relays         int // messages, and how many of them are relays
}

func (f Finding) size() int { return len(f.Subject) + len(f.Body) }

// Threshold is the least numbers that a finding must have.
type Threshold struct{ MinCount, MinCited int }

// FindingQuery picks findings. Every field that is set must match; text is taken as already normalised.
type FindingQuery struct {
	Subject, Prefix, Verdict string
	MinCount, MinCited       int
	Limit                    int
	After                    string
}

func (q *FindingQuery) threshold() Threshold { return Threshold{q.MinCount, q.MinCited} }

// Findings returns a page of findings and the cursor of the next, or "". They
// come newest first or, for a prefix, by subject. A prefix with another filter
// gives either order, whichever is cheaper.
func (s *Queries) Findings(ctx context.Context, q FindingQuery) ([]Finding, string, error) {
	return page(ctx, s, q.After, q.Limit, q.source, q.pick)
}

// source returns the narrowest list that holds every match.
func (q *FindingQuery) source(v view) (list, error) {
	bySubject := func(prefix []byte) list {
		return tableList(v.ix.subjects, prefix, above(prefix), func(key, _ []byte) uint64 { return subjectKeyFinding(key) })
	}
	if q.Subject != "" {
		return bySubject(append(appendSubjectKey(nil, q.Subject), 0)), nil
	}
	var lists []list
	if q.Prefix != "" {
		lists = append(lists, bySubject(appendSubjectKey(nil, q.Prefix)))
	}
	if len(lists) == 0 && q.Verdict == "" || level(max(q.MinCount, q.MinCited)) > 0 {
		lists = append(lists, v.candidates(q.threshold(), v.Head.Claims))
	}
	if q.Verdict != "" {
		lists = append(lists, v.ix.postingList(listOfVerdict, verdictNumber(q.Verdict)))
	}
	return shortest(lists), nil
}

// candidates lists, newest first, every finding among so many claims that could meet a threshold.
func (v view) candidates(t Threshold, claims uint64) list {
	switch {
	case level(t.MinCount) > 0:
		return v.ix.postingList(listOfCountLevel, level(t.MinCount))
	case level(t.MinCited) > 0:
		return v.ix.postingList(listOfCitedLevel, level(t.MinCited))
	}
	return func(from []byte, fn func([]byte, uint64) bool) error {
		var rowErr error
		others := 0
		err := numberList(int64(claims)-1, int64(v.First()), -1)(from, func(key []byte, seq uint64) bool {
			var r row
			if r, rowErr = v.ix.row(seq); rowErr != nil {
				return false
			}
			// Now and then pass on a later claim's seq, so that the caller can give up in a long run of them.
			others++
			return r.finding != seq && others%readStep != 0 || fn(key, seq)
		})
		return errors.Join(err, rowErr)
	}
}

func (q *FindingQuery) pick(v view, finding uint64) (Finding, bool, error) {
	f, ok, err := v.numbers(finding, v.Head.Claims)
	if !ok || err != nil || !f.meets(q.threshold()) {
		return f, false, err
	}
	err = v.describe(&f, finding)
	return f, strings.HasPrefix(f.Subject, q.Prefix) && (q.Verdict == "" || q.Verdict == f.Verdict), err
}

func (f *Finding) meets(t Threshold) bool { return f.Count >= t.MinCount && f.Cited >= t.MinCited }

// numbers returns a finding's Count and Cited among so many claims, and its
// messages so far. ok is false if no finding among them starts at that seq.
func (v view) numbers(finding, claims uint64) (f Finding, ok bool, err error) {
	if first, err := v.ix.row(finding); err != nil || first.finding != finding || finding >= claims {
		return f, false, err
	}
	t, err := v.ix.tally(finding)
	if err != nil {
		return f, false, err
	}
	st, err := v.ix.standingBefore(claims, finding, t)
	if err == nil {
		f, err = v.countStanding(st)
	}
	f.Claims, f.Relays = int(t.claims), int(t.relays)
	return f, true, err
}

func (v view) countStanding(st standing) (f Finding, err error) {
	if f.Count, err = v.count(st.count); err != nil || st.cited == st.count {
		f.Cited = f.Count
		return f, err
	}
	f.Cited, err = v.count(st.cited)
	return f, err
}

// describe fills in a finding's statement from its first claim.
func (v view) describe(f *Finding, finding uint64) error {
	first, err := v.load(finding)
	f.ID, f.Subject, f.Verdict = first.Finding(), first.Subject, first.Verdict
	if f.Verdict == "" {
		f.Body = first.Body
	}
	return err
}

// Finding returns a finding and one witness for each origin in its count, or ErrNotFound.
func (s *Queries) Finding(id claim.FindingID) (f Finding, _ []Witness, err error) {
	found := make(witnesses)
	err = s.read(func(v view) error {
		finding, ok, err := v.ix.findFinding(id)
		if err != nil || !ok {
			return cmp.Or(err, ErrNotFound)
		}
		if f, _, err = v.numbers(finding, v.Head.Claims); err != nil {
			return err
		}
		var key []byte
		return errors.Join(v.describe(&f, finding), inSteps(context.Background(), func() (done bool, err error) {
			key, err = v.ix.findingList(listOfWitness, finding).visit(key, func(seq uint64) (bool, error) {
				return true, found.add(v, seq)
			})
			return key == nil, err
		}))
	})
	if err != nil {
		return Finding{}, nil, err
	}
	return f, found.sorted(), nil
}
