package pager

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"tallowreach.example/echomem/client"
)

// asOf gives the numbers that a selection goes by as they were at the moment.
func (p *past) asOf(ctx context.Context, f client.Finding, how change, s selection) (client.Finding, error) {
	var standing, copies []*step
	e, err := p.node.ExplainFinding(ctx, f.ID)
	witnesses := slices.DeleteFunc(e.Witnesses, func(w client.Testimony) bool { return w.At.After(p.moment) })
	if err == nil && (how == shaken || s.Open) {
		standing, copies, err = p.live(ctx, f.ID, how)
	}
	if err == nil && how == shaken {
		witnesses, err = p.witnesses(ctx, standing, witnesses, s.MinNodes > 1)
	}
	nodes := map[string]bool{}
	for _, w := range witnesses {
		nodes[w.Node] = true
	}
	f.Count = len(witnesses)
	f.Nodes, f.Cited, f.OpenCount = len(nodes), f.Count, f.Count
	if err == nil && f.Cited < s.MinCited {
		f.Cited, err = p.cited(ctx, f, s.MinCited)
	}
	if err == nil && s.Open {
		f.OpenCount, err = p.openCount(ctx, f, standing, copies)
	}
	return f, err
}

// witnesses returns one for each origin that stood. Only an explanation names the node of one that is no witness today.
func (p *past) witnesses(ctx context.Context, standing []*step, today []client.Testimony, withNodes bool) (then []client.Testimony, err error) {
	byID, counted := map[string]client.Testimony{}, map[string]bool{}
	for _, w := range today {
		byID[w.ID] = w
	}
	for _, s := range standing {
		if counted[s.Agent] {
			continue
		}
		w, held := byID[s.ID]
		if !held && withNodes {
			e, err := p.node.ExplainBriefly(ctx, s.ID, 1)
			if err != nil {
				return nil, err
			}
			if len(e.Witnesses) > 0 {
				w = e.Witnesses[0]
			}
		}
		counted[s.Agent], then = true, append(then, w)
	}
	return then, nil
}

// cited counts the origins at or beneath a finding's earlier statements, until they are enough.
func (p *past) cited(ctx context.Context, f client.Finding, enough int) (int, error) {
	origins := map[string]bool{}
	for c, err := range p.node.AllClaims(ctx, client.ClaimQuery{Finding: f.ID, Until: p.moment, Limit: client.MaxLimit}) {
		var beneath client.Roots
		switch {
		case err != nil || c.Revoked:
		case c.Kind == client.Observe:
			origins[c.Agent] = true
		case c.Kind == client.Derive:
			beneath, err = p.node.Roots(ctx, c.ID)
		}
		for _, w := range beneath.Witnesses {
			origins[w.Origin] = true
		}
		if err != nil || len(origins) >= enough {
			return len(origins), err
		}
	}
	return len(origins), nil
}

// openCount counts the origins with a standing claim that no resolve has closed. One that was
// retracted since had closed it then, and one that was made since lets only what follows it be news.
func (p *past) openCount(ctx context.Context, f client.Finding, standing, copies []*step) (int, error) {
	resolved, gone := f.ResolvedAt, map[*step]bool{} // whether each retracted resolve was so by the moment
	for _, s := range p.findings[f.ID].steps {
		if undone := p.target(s); undone != nil && undone.Kind == client.Resolve && !undone.Revoked {
			gone[undone] = gone[undone] || !s.At.After(p.moment)
		}
	}
	for undone, already := range gone {
		if !already && undone.At.After(resolved) {
			resolved = undone.At
		}
	}
	if resolved.IsZero() {
		return f.Count, nil
	}
	// A claim is as late as its newest root, and a root as its run's first report. An act is a run, or a root that has none.
	closed, standsOn := map[string]bool{}, map[string][]string{}
	p.walks++
	for i, s := range slices.Concat(standing, copies) { // so a root that an origin's claims share is met beneath one that stands
		roots, err := p.rootsOf(ctx, s)
		if err != nil {
			return 0, err
		}
		for _, root := range slices.DeleteFunc(roots, func(root *step) bool { return root.withdrawn }) {
			act := cmp.Or(root.Run, root.ID)
			if closed[act] = closed[act] || !root.At.After(resolved); i < len(standing) {
				standsOn[s.Agent] = append(standsOn[s.Agent], act)
			}
		}
	}
	maps.DeleteFunc(standsOn, func(_ string, acts []string) bool {
		return !slices.ContainsFunc(acts, func(act string) bool { return !closed[act] })
	})
	return len(standsOn), nil
}
