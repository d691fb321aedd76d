package pager

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"tallowreach.example/echomem/client"
)

// asOf takes from the numbers that the selection goes by what came after a moment.
func (r *run) asOf(ctx context.Context, f client.Finding, moment time.Time) (client.Finding, error) {
	e, err := r.Node.ExplainFinding(ctx, f.ID)
	nodes := map[string]bool{}
	f.Count = 0
	for _, w := range e.Witnesses {
		if !w.At.After(moment) {
			f.Count, nodes[w.Node] = f.Count+1, true
		}
	}
	f.Nodes, f.Cited, f.OpenCount = len(nodes), f.Count, f.Count
	if err == nil && f.Cited < r.Selection.MinCited {
		f.Cited, err = r.citedAsOf(ctx, f, moment)
	}
	if err == nil && r.Selection.Open {
		f.OpenCount, err = r.openAsOf(ctx, f, moment)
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

// openAsOf counts the origins with an earlier standing claim that no resolve has closed. One that was
// retracted since had closed it then, and one that was made since lets only what follows it be news.
func (r *run) openAsOf(ctx context.Context, f client.Finding, moment time.Time) (int, error) {
	var live []client.Claim
	known, resolved := map[string]client.Claim{}, f.ResolvedAt
	for c, err := range r.Node.AllClaims(ctx, client.ClaimQuery{Finding: f.ID, Limit: client.MaxLimit}) {
		if err != nil {
			return 0, err
		}
		if c.Body, c.Evidence = "", nil; c.Kind != client.Relay {
			known[c.ID] = c
		}
		if c.Kind == client.Retract && c.At.After(moment) {
			if parent := known[c.Parents[0]]; parent.Kind == client.Resolve && !parent.Revoked && parent.At.After(resolved) {
				resolved = parent.At
			}
		} else if c.Stands != nil && (*c.Stands || c.Reason == client.Copied) && !c.At.After(moment) {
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
		roots, err := r.rootsOf(ctx, c, known, seen)
		if err != nil {
			return 0, err
		}
		for _, root := range roots {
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

// rootsOf returns the observations at or beneath a claim that are not withdrawn, and were not seen before.
func (r *run) rootsOf(ctx context.Context, top client.Claim, known map[string]client.Claim, seen map[string]bool) (roots []client.Claim, err error) {
	for ids := []string{top.ID}; len(ids) > 0; ids = ids[1:] {
		if seen[ids[0]] {
			continue
		}
		c, held := known[ids[0]]
		if seen[ids[0]] = true; !held {
			if c, err = r.Node.Claim(ctx, ids[0]); err != nil {
				return nil, err
			}
		}
		if ids = append(ids, c.Parents...); c.Kind == client.Observe && !c.Retracted && !c.Revoked {
			roots = append(roots, c)
		}
	}
	return roots, nil
}
