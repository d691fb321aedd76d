package pager

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tallowreach.example/echomem/client"
)

var errUnanswered = errors.New("the node did not answer")

// skipStanding takes the findings that stood at SkipBefore as reported, however much later the node first answers.
func (r *run) skipStanding(ctx context.Context) error {
	ahead, err := r.Node.ClockAhead(ctx)
	if err != nil {
		return err
	}
	s, start := r.Selection, r.SkipBefore.Add(-ahead)
	query := client.FindingQuery{MinCount: s.MinCount, MinCited: s.MinCited, MinNodes: s.MinNodes, Verdict: s.Verdict, Prefix: s.Prefix, Open: s.Open, Limit: client.MaxLimit}
	var findings []client.Finding
	for f, err := range r.Node.AllFindings(ctx, query) {
		if err != nil {
			return err
		}
		f.Body = ""
		findings = append(findings, f)
	}
	changes, err := changesSince(ctx, r.Node, start, findings)
	if err != nil {
		return err
	}
	then := newPast(r.Node, start, ahead)
	for _, f := range findings {
		how, err := then.confirm(ctx, f.ID, changes[f.ID])
		// A borrowed derivation, or the retraction of a resolve, leaves LastAt and Count as they are.
		if err == nil && (f.LastAt.After(start) || how == shaken || how == added && (s.Open || s.MinCited > f.Count)) {
			f, err = then.asOf(ctx, f, how, s)
		}
		switch view, notFound := missing(err); {
		case view != nil: // it has expired since it was listed
			continue
		case notFound:
			return fmt.Errorf("%w: %w", errUnanswered, err)
		case err != nil:
			return err
		}
		if s.reachedBy(f) {
			r.remember(client.WatchEvent{Finding: f}, r.SkipBefore)
		}
	}
	r.SkipBefore = time.Time{}
	return r.rewrite()
}
