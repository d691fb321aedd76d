package importer

import (
	"context"

	"golang.org/x/sync/errgroup"

	"tallowreach.example/echomem/client"
)

// readSingly is the most claims of a finding that are read one by one, which costs the same however large that is.
const readSingly = 4

// readBack asks whether a round's observations stand, where the reply to their publish did not say. That of a passed one never does.
func readBack(ctx context.Context, node *client.Client, round []Item) {
	byFinding := map[string][]*Item{}
	for i := range round {
		if item := &round[i]; item.claim != nil && item.testifies && item.claim.Stands == nil && item.claim.Finding != "" {
			byFinding[item.claim.Finding] = append(byFinding[item.claim.Finding], item)
		}
	}
	var lookups errgroup.Group
	lookups.SetLimit(lookupsAtOnce)
	for _, items := range byFinding {
		lookups.Go(func() error {
			node := node.With(client.RetryFor(0))
			held, err := readMade(ctx, node, items)
			behind := client.IsCatchingUp(err)
			if behind {
				held, _ = readMade(ctx, node.With(client.Stale()), items)
			}
			for _, item := range items {
				item.takeVerdicts(held, behind)
			}
			return nil
		})
	}
	_ = lookups.Wait() // none fails: what is not read stays unjudged
}

// readMade returns, by id, the claims that some items have made in one finding.
func readMade(ctx context.Context, node *client.Client, items []*Item) (map[string]client.Claim, error) {
	held := map[string]client.Claim{}
	for _, item := range items {
		for _, c := range item.made {
			held[c.ID] = c
		}
	}
	if len(held) <= readSingly {
		for id := range held {
			c, err := node.Claim(ctx, id)
			if err != nil {
				return nil, err
			}
			held[id] = c
		}
		return held, nil
	}
	query := claimsSince(items)
	query.Agent = items[0].claim.Agent
	for c, err := range node.AllClaims(ctx, query) {
		if err != nil {
			return nil, err
		} else if _, made := held[c.ID]; made {
			held[c.ID] = c
		}
	}
	return held, nil
}

// takeVerdicts takes what a node says of all of an item's claims, or else nothing. One that is behind can
// tell that it holds another agent's equal report, and not that there is none.
func (item *Item) takeVerdicts(held map[string]client.Claim, behind bool) {
	for _, c := range item.made {
		if held[c.ID].Stands == nil || behind && !isCopied(held[c.ID]) {
			return
		}
	}
	status := item.claim.Status
	for i, c := range item.made {
		if c = held[c.ID]; i == 0 || fails(*item.claim) && !fails(c) {
			*item.claim = c
		}
		item.made[i] = c
	}
	item.claim.Status = status
}
