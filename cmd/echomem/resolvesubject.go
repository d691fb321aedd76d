package main

import (
	"fmt"
	"slices"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/terminal"
)

// resolveSubject resolves each verdict on a subject, and on those that are joined with it.
func resolveSubject(s *session, flags *publishFlags, subject string) error {
	request, err := flags.build(s)
	if err != nil {
		return err
	}
	findings, err := verdictsOn(s, subject)
	if err != nil {
		return err
	} else if len(findings) == 0 {
		return codedError{fmt.Errorf("no verdict on %q has a witness or a copy; `echomem findings --search` finds a subject by its words", subject), exitNotHeld}
	}
	var results []client.Result
	for part := range slices.Chunk(findings, client.MaxBatch) {
		requests := make([]client.Request, len(part))
		for i, f := range part {
			requests[i] = request
			requests[i].Finding = f.ID
		}
		published, err := s.node.PublishBatch(s.ctx, requests)
		if err != nil {
			return fmt.Errorf("some verdicts may be resolved; repeat this command for the rest: %w", err)
		}
		results = append(results, published...)
	}
	return s.answerResolves(findings, results)
}

func verdictsOn(s *session, subject string) (findings []client.Finding, err error) {
	group, err := s.node.Group(s.ctx, subject)
	if err != nil {
		return nil, err
	}
	for _, subject := range group.Subjects {
		for f, err := range s.node.AllFindings(s.ctx, client.FindingQuery{Subject: subject}) {
			if err != nil {
				return nil, err
			} else if f.Verdict != "" && f.Count+f.Copies > 0 {
				findings = append(findings, f)
			}
		}
	}
	return findings, nil
}

// answerResolves prints the result for each finding, and fails if any was refused, or only repeats one that is withdrawn.
func (s *session) answerResolves(findings []client.Finding, results []client.Result) error {
	view := s.view()
	err := s.answer(struct {
		Results []client.Result `json:"results"`
		client.View
	}{results, view}, view, func() {
		var table terminal.Table
		table.Row("RESOLVE", "STATUS", "VERDICT", "SUBJECT")
		for i, r := range results {
			table.Row(r.ID, r.Status, terminal.Line(findings[i].Verdict), terminal.Line(findings[i].Subject))
		}
		table.Print(s.out)
	})
	for i, r := range results {
		if r.Error != nil {
			return fmt.Errorf("%q is not resolved: %w", findings[i].Verdict, r.Error)
		} else if r.Retracted {
			return fmt.Errorf("%q is not resolved: %w", findings[i].Verdict, errResolveWithdrawn)
		}
	}
	s.noteStillOpen(findings)
	return err
}

// noteStillOpen names the findings that have sightings which their resolves did not close.
func (s *session) noteStillOpen(findings []client.Finding) {
	for _, f := range findings {
		now, err := s.node.With(client.RetryFor(0)).FindingNumbers(s.ctx, f.ID)
		if err != nil {
			s.note("warning: the node cannot tell whether the bug is still open: %v", err)
			return
		} else if now.OpenCount > 0 {
			s.note("warning: %q on %q is still open, with an open count of %d.", f.Verdict, f.Subject, now.OpenCount)
		}
	}
}
