package pager

import (
	"context"
	"slices"
	"time"

	"tallowreach.example/echomem/client"
)

// A past reads claims as they were at a moment, before the retractions that have come since.
type past struct {
	node   *client.Client
	moment time.Time
	// These hold claims as the node tells them now, without their text: by id, and by finding but for the relays.
	known    map[string]client.Claim
	findings map[string][]client.Claim
}

func newPast(node *client.Client, moment time.Time) *past {
	return &past{node, moment, map[string]client.Claim{}, map[string][]client.Claim{}}
}

func withdrawn(c client.Claim) bool { return c.Retracted || c.Revoked }

func (p *past) claimsOf(ctx context.Context, finding string) ([]client.Claim, error) {
	claims, held := p.findings[finding]
	if held {
		return claims, nil
	}
	for c, err := range p.node.AllClaims(ctx, client.ClaimQuery{Finding: finding, Limit: client.MaxLimit}) {
		if err != nil {
			return nil, err
		}
		if c.Body, c.Evidence = "", nil; c.Kind != client.Relay {
			p.known[c.ID], claims = c, append(claims, c)
		}
	}
	p.findings[finding] = claims
	return claims, nil
}

// claim returns a claim, which is Retracted only if it was so at the moment, or is voided.
func (p *past) claim(ctx context.Context, id string) (c client.Claim, err error) {
	c, held := p.known[id]
	if !held {
		if c, err = p.node.Claim(ctx, id); err != nil {
			return c, err
		}
		c.Body, c.Evidence = "", nil
		p.known[id] = c
	}
	if c.Kind == client.Relay || !c.Retracted || c.WithdrawnBy == client.ByVoid {
		return c, nil
	}
	claims, err := p.claimsOf(ctx, c.Finding)
	c.Retracted = slices.ContainsFunc(claims, func(r client.Claim) bool {
		return r.Kind == client.Retract && r.Agent == c.Agent && r.ID > c.ID && !r.At.After(p.moment) &&
			!r.Revoked && r.WithdrawnBy != client.ByVoid && p.known[r.Parents[0]].Kind != client.Resolve
	})
	return c, err
}

// rootsOf returns the observations at or beneath a claim that were not seen before.
func (p *past) rootsOf(ctx context.Context, top string, seen map[string]bool) (roots []client.Claim, err error) {
	for ids := []string{top}; len(ids) > 0; ids = ids[1:] {
		if seen[ids[0]] {
			continue
		}
		seen[ids[0]] = true
		c, err := p.claim(ctx, ids[0])
		if err != nil {
			return nil, err
		}
		if ids = append(ids, c.Parents...); c.Kind == client.Observe {
			roots = append(roots, c)
		}
	}
	return roots, nil
}

// judged returns a finding's claims, and says of the earlier statements whether they stood. The node's word holds
// unless one is withdrawn. That one may have stood, and used a run, so all are then judged again.
func (p *past) judged(ctx context.Context, finding string) (claims []client.Claim, again bool, err error) {
	if claims, err = p.claimsOf(ctx, finding); err != nil {
		return nil, false, err
	}
	claims = slices.Clone(claims)
	var earlier []*client.Claim
	for i, c := range claims {
		if c.Stands != nil && !c.At.After(p.moment) && !c.Revoked && c.WithdrawnBy != client.ByVoid && c.Reason != client.Borrowed && c.Reason != client.TooManyRuns {
			earlier, again = append(earlier, &claims[i]), again || c.Retracted
		}
	}
	users := map[string][]string{}
	for i := 0; again && err == nil && i < len(earlier); i++ {
		earlier[i].Reason, err = p.judge(ctx, earlier[i].ID, users)
		earlier[i].Stands = new(earlier[i].Reason == "")
	}
	return claims, again, err
}

// judge returns why a statement did not stand, if it did not. users has the origins that have used each run so far.
func (p *past) judge(ctx context.Context, id string, users map[string][]string) (client.Reason, error) {
	c, err := p.claim(ctx, id)
	if err != nil || c.Retracted {
		return client.Retracted, err
	}
	roots, err := p.rootsOf(ctx, id, map[string]bool{})
	if err != nil || slices.ContainsFunc(roots, func(root client.Claim) bool { return root.Agent != c.Agent }) {
		return client.Borrowed, err
	}
	restsOn, live, unused := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, root := range roots {
		if restsOn[root.Finding] = true; withdrawn(root) {
			continue
		}
		if live[root.Finding] = true; !slices.ContainsFunc(users[root.Run], func(origin string) bool { return origin != c.Agent }) {
			unused[root.Finding] = true
		}
	}
	if len(live) < len(restsOn) {
		return client.RootsWithdrawn, nil
	} else if len(unused) < len(restsOn) {
		return client.Copied, nil
	}
	for _, root := range roots {
		if root.Run != "" && !withdrawn(root) && !slices.Contains(users[root.Run], c.Agent) {
			users[root.Run] = append(users[root.Run], c.Agent)
		}
	}
	return "", nil
}

// witnesses returns one for each origin that was in a finding's count, given those of today's that had spoken by then.
func (p *past) witnesses(ctx context.Context, finding string, today []client.Testimony) (then []client.Testimony, err error) {
	claims, again, err := p.judged(ctx, finding)
	if err != nil || !again {
		return today, err
	}
	byID, counted := map[string]client.Testimony{}, map[string]bool{}
	for _, w := range today {
		byID[w.ID] = w
	}
	for _, c := range claims {
		if c.Stands == nil || !*c.Stands || c.At.After(p.moment) || counted[c.Agent] {
			continue
		}
		w, held := byID[c.ID]
		if !held { // only an explanation names the node
			e, err := p.node.ExplainBriefly(ctx, c.ID, 1)
			if err != nil {
				return nil, err
			}
			if len(e.Witnesses) > 0 {
				w = e.Witnesses[0]
			}
		}
		counted[c.Agent], then = true, append(then, w)
	}
	return then, nil
}
