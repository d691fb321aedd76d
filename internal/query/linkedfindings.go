package query

import (
	"cmp"
	"slices"
	"sync"

	"tallowreach.example/echomem/internal/store/tally"
)

// linkedFindings is the findings whose subjects have a link that may hold. The index's lists go by each finding's own
// count, so a joined list needs these beside them. Readers keep it, so that a claim with no link costs the writer nothing.
type linkedFindings struct {
	mu              sync.Mutex
	claims, dropped uint64
	topics          map[tally.Topic]bool
	findings        []uint64 // ascending; what a reader has been given never changes
}

// LinkedFindings lists every finding of which Linked is true, and perhaps some others.
func (v *View) LinkedFindings() tally.Falling {
	gather := sync.OnceValues(v.gatherLinked)
	return func(from uint64, fn func(uint64) bool) error {
		findings, err := gather()
		if err != nil || len(findings) == 0 {
			return err
		}
		return fallingOfSorted(findings)(min(from, v.Head.Claims-1), fn)
	}
}

// OrLinked adds LinkedFindings to a list, if a threshold is Joined.
func (v *View) OrLinked(t Threshold, list tally.Falling) tally.Falling {
	if !t.Joined || !v.Index.AnyBackedLink() {
		return list
	}
	return tally.Union(list, v.LinkedFindings())
}

// gatherLinked does not give up with its caller, or more links than a deadline allows for could never be listed.
func (v *View) gatherLinked() (_ []uint64, err error) {
	// To read so many rows costs about as much as to look up one subject.
	const rowsForSubject = 256
	c := &v.linked
	c.mu.Lock()
	defer c.mu.Unlock()
	if v.Dropped < c.dropped {
		c = new(linkedFindings)
	}
	var added []uint64
	seen := map[string]bool{}
	addSubjects := func(subjects ...string) bool {
		for _, subject := range subjects {
			if !seen[subject] && err == nil {
				seen[subject], c.topics[tally.TopicOfSubject(subject)] = true, true
				added, err = v.AppendFindingsOf(added, subject)
			}
		}
		return err == nil
	}
	var linkErr, rowErr error
	if c.topics == nil || c.dropped != v.Dropped || v.Head.Claims > c.claims+rowsForSubject*uint64(len(c.topics)) {
		c.claims, c.dropped, c.topics, c.findings = 0, v.Dropped, map[tally.Topic]bool{}, nil
		linkErr = v.Index.EachBackedLink(func(l tally.Link) bool { return addSubjects(l.Lesser, l.Greater) })
	} else if c.claims < v.Head.Claims {
		linkErr = v.eachLinkSince(c.claims, addSubjects)
		rowErr = v.Index.EachRow(c.claims, v.Head.Claims, func(r *tally.Row) bool {
			if r.Starts() && c.topics[r.Topic()] {
				added = append(added, r.Finding)
			}
			return true
		})
	}
	if err = cmp.Or(err, linkErr, rowErr); err != nil {
		c.topics = nil
		return nil, err
	}
	if len(added) > 0 {
		added = slices.Concat(c.findings, added)
		slices.Sort(added)
		c.findings = slices.Compact(added)
	}
	c.claims = max(c.claims, v.Head.Claims)
	return c.findings, nil
}

// eachLinkSince calls fn with the subjects of the links that the claims from a seq on may have made hold, until it returns false.
func (v *View) eachLinkSince(from uint64, fn func(subjects ...string) bool) (err error) {
	listErr := v.Index.EachLinkChange(from, func(seq uint64) bool {
		h, loadErr := v.Load(seq)
		err = loadErr
		return err == nil && (h.SameAs == "" || fn(h.Subject, h.SameAs))
	})
	return cmp.Or(err, listErr)
}

// AppendFindingsOf appends the findings that are filed with a subject's. Some may be dead.
func (v *View) AppendFindingsOf(findings []uint64, subject string) ([]uint64, error) {
	filed := tally.Filed(subject)
	err := v.Index.EachWithPrefix(filed, filed, func(e tally.SubjectEntry) bool {
		if e.Filed() != filed {
			return false
		}
		findings = append(findings, e.Finding())
		return true
	})
	return findings, err
}

// withLinksOf lists the findings of a subject, and its links, which are filed under only one of their two.
func (v *View) withLinksOf(subject string) (tally.Falling, error) {
	findings, err := v.AppendFindingsOf(nil, subject)
	listErr := v.Index.EachLink(subject, false, func(l tally.Link) bool {
		findings = append(findings, l.Finding)
		return true
	})
	return FallingOf(findings), cmp.Or(err, listErr)
}
