package watch

import (
	"cmp"
	"slices"

	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/store/tally"
)

// In a joined watch a finding stands if it leads its group, and the group meets the threshold. A claim, a record or a
// drop can then change other findings than its own, so each that touches a linked subject is a scan. The findings
// of other subjects are followed as in any watch, and share their effects with all the rest.

// shift is the store on the two sides of a scan. before is nil if the reader knew nothing.
type shift struct {
	old, view     *query.View // which differ only across a drop
	before, after *query.Joining
}

// shiftOf returns that of the present scan.
func (w *Watch) shiftOf(old, v *query.View) *shift {
	s := &shift{old: old, view: v, after: v.ReplayAt(w.at.Claims, v.AsOf(w.at.records))}
	switch w.at.scan {
	case scanOfRecords:
		s.before = v.ReplayAt(w.at.Claims, v.AsOf(w.at.before))
	case scanOfRoots:
		s.before = v.ReplayAt(w.at.Claims-1, v.AsOf(w.at.records))
	case scanOfDrop:
		s.before = old.Joining()
	}
	return s
}

// joins reports whether links may bear on what this watch tells.
func (w *Watch) joins(v *query.View) bool { return w.query.Joined && v.Index.AnyBackedLink() }

// touchesLinked reports whether a claim is of a finding that a joined watch follows by scans.
func touchesLinked(v *query.View, r *tally.Row) (bool, error) {
	if r.Starts() {
		return v.Index.HasBackedLink(r.Topic())
	}
	return v.Linked(r.Finding)
}

func (w *Watch) wants(f *query.Finding, _ uint64) bool { return w.wording.Matches(f) }

// widened is the candidates of a scan, which may take many steps.
type widened struct {
	of       position // but for how far it has got
	findings tally.Falling
}

// scanJoined is scan, for a watch that joins. If exact, the candidates are all the findings that the shift touches itself.
func (w *Watch) scanJoined(s *shift, candidates tally.Falling, exact bool, b *batch, examineAlone func(finding uint64) error) (finished bool, err error) {
	scan := w.at
	scan.below = 0
	if w.widened.findings == nil || w.widened.of != scan {
		var findings []uint64
		if exact {
			findings, err = w.reachedFrom(s, candidates)
		} else if w.at.scan == scanOfDrop {
			findings, err = w.reachedFrom(s, s.lessened())
		}
		if err != nil {
			return false, err
		}
		w.widened = widened{scan, query.FallingOf(findings)}
	}
	others := w.widened.findings
	if !exact && w.at.scan != scanOfDrop {
		others = s.view.LinkedReaching(w.query.Threshold, w.at.Claims)
	}
	return w.scan(tally.Union(candidates, others), b, func(finding uint64) error {
		if linked, err := s.old.Linked(finding); err != nil {
			return err
		} else if !linked {
			return examineAlone(finding)
		}
		return w.examineLinked(s, finding, b)
	})
}

// lessened lists the linked findings that a drop may have taken claims from.
func (s *shift) lessened() tally.Falling {
	return func(from uint64, fn func(uint64) bool) (err error) {
		listErr := s.old.Index.LinkedFindings()(from, func(finding uint64) bool {
			var h tally.Head
			h, err = s.view.Index.Head(finding)
			return err == nil && (!h.Thinned() && !s.view.WasDropped(h.Representative) || fn(finding))
		})
		return cmp.Or(err, listErr)
	}
}

// reachedFrom returns the findings that may come to stand, or cease to, because some others have changed.
func (w *Watch) reachedFrom(s *shift, touched tally.Falling) (findings []uint64, err error) {
	regrouped := map[string]bool{}
	listErr := touched(max(w.at.Claims, 1)-1, func(finding uint64) bool {
		var linked bool
		if linked, err = s.old.Linked(finding); !linked {
			return err == nil
		}
		findings, err = w.appendLeaders(findings, s, finding)
		err = cmp.Or(err, s.noteRegrouped(finding, regrouped))
		return err == nil
	})
	for subject := range regrouped {
		if err == nil {
			findings, err = s.old.AppendFindingsOf(findings, subject)
		}
	}
	return findings, cmp.Or(err, listErr)
}

// appendLeaders appends those of a finding's group on both sides of a shift. If it has claims on only one, any member may lead on the other.
func (w *Watch) appendLeaders(findings []uint64, s *shift, finding uint64) ([]uint64, error) {
	members, lived, errBefore := s.before.AppendMembers(nil, finding)
	members, lives, errAfter := s.after.AppendMembers(members, finding)
	if err := cmp.Or(errBefore, errAfter); err != nil || lived != lives {
		return append(append(findings, finding), members...), err
	}
	for _, side := range []*query.Joining{s.before, s.after} {
		leader, found, err := side.Leader(finding, w.wants)
		if err != nil {
			return nil, err
		} else if found {
			findings = append(findings, leader)
		}
	}
	return findings, nil
}

// noteRegrouped adds the subjects at both ends of a finding, if that is a link which has begun or ceased to hold.
func (s *shift) noteRegrouped(finding uint64, subjects map[string]bool) error {
	var link query.Finding
	if err := s.old.Describe(&link, finding); err != nil || link.SameAs == "" {
		return err
	}
	held, errBefore := s.before.Holds(finding)
	holds, errAfter := s.after.Holds(finding)
	if err := cmp.Or(errBefore, errAfter); err != nil || held == holds {
		return err
	}
	for _, side := range []*query.Joining{s.before, s.after} {
		for _, end := range []string{link.Subject, link.SameAs} {
			group, err := side.GroupOf(end)
			if err != nil {
				return err
			}
			for i := 0; i < len(group.Subjects) && !group.TooMany; i++ {
				subjects[group.Subjects[i]] = true
			}
		}
	}
	return nil
}

// standing returns a finding, if it stands on one side of a shift.
func (w *Watch) standing(side *query.Joining, finding uint64) (*query.Finding, error) {
	if side == nil {
		return nil, nil
	}
	f, leads, err := side.Leading(finding, w.wants, false)
	if !leads || !f.Meets(w.query.Threshold) {
		return nil, err
	}
	return &f, nil
}

// examineLinked adds the event, if any, that a shift makes for a finding of a linked subject.
func (w *Watch) examineLinked(s *shift, finding uint64, b *batch) error {
	was, errBefore := w.standing(s.before, finding)
	is, errAfter := w.standing(s.after, finding)
	if err := cmp.Or(errBefore, errAfter); err != nil || was == nil && is == nil {
		return err
	}
	e := &Event{EventID: w.Position(), Fell: is == nil, Joined: true}
	if was != nil && is != nil {
		if w.query.Hints {
			if regrouped, err := s.regrouped(is.Subject); err != nil {
				return err
			} else if regrouped {
				e.Hint = Regrouped
			}
		}
		otherMembers := (w.query.Regroups || w.query.Hints) && !slices.Equal(was.Members(), is.Members())
		if !w.isNews(was, is) && !otherMembers && e.Hint == "" {
			return nil
		}
	}
	err := w.fillJoined(e, s, finding)
	if err == nil {
		e.Subjects, err = w.subjectsAtStart(s, e.Finding.Subject)
	}
	if err == nil {
		b.add(e)
	}
	return err
}

// fillJoined gives an event the numbers that a shift has left, and says whether anything has borne on them since.
func (w *Watch) fillJoined(e *Event, s *shift, finding uint64) (err error) {
	v, signerTable := s.view, s.view.AsOf(w.at.records)
	var lives bool
	if e.Finding, lives, err = s.after.Finding(finding); !lives {
		e.Version.Records = signerTable.Applied()
		return cmp.Or(err, s.old.Describe(&e.Finding, finding))
	}
	stage, err := v.StageBefore(finding, w.at.Claims)
	if err == nil {
		e.OwnEvidence, err = v.OwnEvidenceAt(&stage, signerTable)
	}
	if err == nil {
		e.Version, err = s.after.Version(finding)
	}
	if err != nil || w.at.Claims == v.Head.Claims && signerTable == v.SignerTable {
		return err
	}
	now, err := v.Joining().Version(finding)
	e.Outdated = now.Steps != e.Version.Steps || now.Records != e.Version.Records
	return err
}
