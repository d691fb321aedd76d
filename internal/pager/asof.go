package pager

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"tallowreach.example/echomem/client"
)

// asOf gives the numbers that the selection goes by as they were at a moment.
func (r *run) asOf(ctx context.Context, f client.Finding, moment time.Time) (client.Finding, error) {
	e, err := r.Node.ExplainFinding(ctx, f.ID)
	if err != nil {
		return f, err
	}
	witnesses := slices.DeleteFunc(e.Witnesses, func(w client.Testimony) bool { return w.At.After(moment) })
	then := newPast(r.Node, moment)
	if f.Claims-f.Relays > f.Count { // there may be a retraction
		witnesses, err = then.witnesses(ctx, f.ID, witnesses)
	}
	nodes := map[string]bool{}
	for _, w := range witnesses {
		nodes[w.Node] = true
	}
	f.Count = len(witnesses)
	f.Nodes, f.Cited, f.OpenCount = len(nodes), f.Count, f.Count
	if err == nil && f.Cited < r.Selection.MinCited {
		f.Cited, err = r.citedAsOf(ctx, f, moment)
	}
	if err == nil && r.Selection.Open {
		f.OpenCount, err = then.openCount(ctx, f)
	}
	return f, err
}

// citedAsOf counts the origins at or beneath a finding's earlier statements, until they are enough.
func (r *run) citedAsOf(ctx context.Context, f client.Finding, moment time.Time) (int, error) {
	origins := map[string]bool{}
	for c, err := range r.Node.AllClaims(ctx, client.ClaimQuery{Finding: f.ID, Until: moment, Limit: client.MaxLimit}) {
		var beneath client.Roots
		switch {
		case err != nil || c.Revoked:
		case c.Kind == client.Observe:
			origins[c.Agent] = true
		case c.Kind == client.Derive:
			beneath, err = r.Node.Roots(ctx, c.ID)
		}
		for _, w := range beneath.Witnesses {
			origins[w.Origin] = true
		}
		if err != nil || len(origins) >= r.Selection.MinCited {
			return len(origins), err
		}
	}
	return len(origins), nil
}

// openCount counts the origins with a standing claim that no resolve has closed. One that was
// retracted since had closed it then, and one that was made since lets only what follows it be news.
func (p *past) openCount(ctx context.Context, f client.Finding) (int, error) {
	claims, _, err := p.judged(ctx, f.ID)
	if err != nil {
		return 0, err
	}
	var live []client.Claim
	resolved := f.ResolvedAt
	for _, c := range claims {
		if c.Kind == client.Retract && c.At.After(p.moment) {
			if parent := p.known[c.Parents[0]]; parent.Kind == client.Resolve && !parent.Revoked && parent.At.After(resolved) {
				resolved = parent.At
			}
		} else if c.Stands != nil && (*c.Stands || c.Reason == client.Copied) && !c.At.After(p.moment) {
			live = append(live, c)
		}
	}
	if resolved.IsZero() {
		return f.Count, nil
	}
	// A claim is as late as its newest root, and a root as its run's first report. An act is a run, or a root that has none.
	closed, standsOn := map[string]bool{}, map[string][]string{}
	seen := map[string]bool{}
	for _, c := range slices.SortedStableFunc(slices.Values(live), standingFirst) {
		roots, err := p.rootsOf(ctx, c.ID, seen)
		if err != nil {
			return 0, err
		}
		for _, root := range slices.DeleteFunc(roots, withdrawn) {
			act := cmp.Or(root.Run, root.ID)
			if closed[act] = closed[act] || !root.At.After(resolved); *c.Stands {
				standsOn[c.Agent] = append(standsOn[c.Agent], act)
			}
		}
	}
	maps.DeleteFunc(standsOn, func(_ string, acts []string) bool {
		return !slices.ContainsFunc(acts, func(act string) bool { return !closed[act] })
	})
	return len(standsOn), nil
}

// standingFirst orders claims so that a root which an origin's claims share is met beneath one that stands.
func standingFirst(a, b client.Claim) int { return cmp.Compare(a.Reason, b.Reason) }
