package pager

import (
	"context"
	"time"

	"tallowreach.example/echomem/client"
)

// skipStanding takes the findings that stood at SkipBefore as reported, however much later the node first answers.
func (r *run) skipStanding(ctx context.Context) error {
	ahead, err := r.Node.ClockAhead(ctx)
	if err != nil {
		return err
	}
	s, start := r.Selection, r.SkipBefore.Add(-ahead)
	query := client.FindingQuery{MinCount: s.MinCount, MinCited: s.MinCited, MinNodes: s.MinNodes, Verdict: s.Verdict, Prefix: s.Prefix, Open: s.Open, Limit: client.MaxLimit}
	for f, err := range r.Node.AllFindings(ctx, query) {
		if err == nil && f.LastAt.After(start) {
			f, err = r.asOf(ctx, f, start)
		}
		if err != nil {
			return err
		}
		if s.reachedBy(f) {
			r.remember(client.WatchEvent{Finding: f}, r.SkipBefore)
		}
	}
	r.SkipBefore = time.Time{}
	return r.rewrite()
}

// asOf takes from a finding's numbers the witnesses that came after a moment.
func (r *run) asOf(ctx context.Context, f client.Finding, moment time.Time) (client.Finding, error) {
	e, err := r.Node.ExplainFinding(ctx, f.ID)
	nodes := map[string]bool{}
	f.Count, f.OpenCount = 0, 0
	for _, w := range e.Witnesses {
		if w.At.After(moment) {
			f.Cited--
			continue
		}
		f.Count, nodes[w.Node] = f.Count+1, true
		if w.At.After(f.ResolvedAt) {
			f.OpenCount++
		}
	}
	f.Nodes = len(nodes)
	return f, err
}
