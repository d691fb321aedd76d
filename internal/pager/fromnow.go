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
	for f, err := range r.Node.AllFindings(ctx, query) {
		if err != nil {
			return err
		}
		touched, err := r.touchedSince(ctx, f, start)
		if touched {
			f, err = r.asOf(ctx, f, start)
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

// touchedSince reports whether a finding may have reached the selection after a moment.
// A borrowed derivation, or the retraction of a resolve, can bring that about and leave LastAt as it is.
func (r *run) touchedSince(ctx context.Context, f client.Finding, moment time.Time) (bool, error) {
	if f.LastAt.After(moment) {
		return true, nil
	}
	if s := r.Selection; f.Claims-f.Relays <= f.Count || !s.Open && s.MinCited <= f.Count {
		return false, nil
	}
	page, err := r.Node.FirstClaims(ctx, client.ClaimQuery{Finding: f.ID, Since: moment, Limit: 1})
	return len(page.Claims) > 0, err
}
