package watch

import (
	"cmp"
	"slices"

	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/query"
)

// A watch with Hints serves a reader that takes an event only as a reason to ask how a finding stands. Such a watch need not
// tell each turn that a finding took. But after any change it sends an event that is no older than the change.

// Hint says why such a watch sent an event, where the event's numbers do not show that.
type Hint string

const (
	// Named has no finding. It comes once on each connection, as soon as all that stood at the start has been named.
	Named Hint = "named"
	// Regrouped says that a link has changed which subjects are joined with the finding's.
	Regrouped Hint = "regrouped"
)

// noteNamed adds the event Named, if it is due.
func (w *Watch) noteNamed(b *batch) {
	if w.query.Hints && !w.named && w.at.scan != scanOfStanding {
		b.add(&Event{EventID: w.Position(), Hint: Named, Past: w.past})
		w.named = true
	}
}

// resolvedAgain reports whether two states of a standing finding differ in their resolves. It may then have regressed with no fall.
// The newest resolve need not have the latest date.
func (w *Watch) resolvedAgain(was, is *query.Finding) bool {
	if w.query.Joined {
		was, is = was.Joined(), is.Joined()
	}
	return w.query.Hints && w.query.Open && (was.Resolves != is.Resolves || was.ResolvedAt != is.ResolvedAt)
}

// regrouped reports whether a shift changes the subjects that are joined with one.
func (s *shift) regrouped(subject string) (bool, error) {
	before, errBefore := s.before.GroupOf(subject)
	after, errAfter := s.after.GroupOf(subject)
	if err := cmp.Or(errBefore, errAfter); err != nil || before == after {
		return false, err
	}
	return !slices.Equal(slices.Sorted(slices.Values(before.Subjects)), slices.Sorted(slices.Values(after.Subjects))), nil
}

// mostSubjectBytes keeps an event within the megabyte that clients read, however its text is escaped.
const mostSubjectBytes = 64 << 10

func sizeOf(subjects []string) (bytes int) {
	for _, subject := range subjects {
		bytes += len(subject)
	}
	return bytes
}

// subjectsAtStart returns those that were joined with one when the watch began, if it has hints and is naming what stood then.
func (w *Watch) subjectsAtStart(s *shift, subject string) ([]string, error) {
	if !w.query.Hints || w.at.scan != scanOfStanding {
		return nil, nil
	}
	group, err := s.after.GroupOf(subject)
	if err != nil || group.TooMany || len(group.Subjects) < 2 {
		return nil, err
	} else if sizeOf(group.Subjects) > mostSubjectBytes { // so that the reader knows to ask
		return []string{subject}, nil
	}
	return group.Subjects, nil
}

// hintAtGroup takes a claim of a linked subject in place of a scan, if the claim can change only its own group's numbers.
// It tells how that group stands in the snapshot, and says no more of the finding until the watch is past the snapshot.
// So an import of 20,000 runs into a joined bug costs one evaluation for each snapshot, and not two for each run.
func (w *Watch) hintAtGroup(v *query.View, e *effect, b *batch) (taken bool, err error) {
	r := &e.row
	if !w.query.Hints || r.Role == counting.Resolution || r.Role == counting.Reopening {
		return false, nil
	}
	if affects, err := e.affectsOthers(v, w.at.records); affects || err != nil {
		return false, err
	}
	if r.Seq < w.hinted[r.Finding] {
		return true, nil
	}
	var f query.Finding
	if err := v.Describe(&f, r.Finding); err != nil || f.SameAs != "" {
		return false, err
	}
	w.hinted[r.Finding] = v.Head.Claims
	if ofGroup := query.NewWording("", "", w.query.Verdict, false); !ofGroup.Matches(&f) { // another member may have the prefix
		return true, nil
	}
	if f, _, err = v.Joining().Finding(r.Finding); err == nil {
		err = w.at.moveTo(v, r.Seq+1)
	}
	b.add(&Event{EventID: w.Position(), Finding: f, Fell: !f.Meets(w.query.Threshold), Joined: true})
	return true, err
}

func (e *effect) affectsOthers(v *query.View, records query.RecordsMark) (bool, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	affected, err := e.affectedBy(v, records)
	return len(affected) > 0, err
}
