package notify

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tallowreach.example/echomem/client"
)

var errUnanswered = errors.New("the node does not say what stood at the start; it may be of an earlier release")

// skipStanding takes the findings that stood on the node at SkipBefore as reported, however much later the node first answers.
func (r *run) skipStanding(ctx context.Context) error {
	start, err := r.startByNode(ctx)
	if err != nil {
		return err
	}
	for f, err := range r.Node.AllStanding(ctx, r.Threshold, start) {
		if _, notFound := missing(err); notFound {
			return fmt.Errorf("%w: %w", errUnanswered, err)
		} else if err != nil {
			return err
		}
		if _, reported := r.recall(f.ID); !reported {
			r.remember(client.WatchEvent{Finding: f.Finding, Version: f.Version}, r.SkipBefore)
		}
	}
	r.SkipBefore = time.Time{}
	return r.rewrite()
}

// startByNode returns SkipBefore by the node's clock. If in doubt it is early, which can only add a page.
func (r *run) startByNode(ctx context.Context) (time.Time, error) {
	ahead, err := r.Node.ClockAhead(ctx)
	now := time.Now()
	waited := max(now.Sub(r.SkipBefore), now.Round(0).Sub(r.SkipBefore)) // the wall clock may have been set back, or the machine suspended
	return now.Add(-waited - ahead), err
}
