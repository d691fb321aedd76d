package importer

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"tallowreach.example/echomem/client"
)

// useFileRuns observes each item again under those of the file's runs that its claim does not have: the
// file's own where the user named one, and those of a fault's repeats. Whoever imports that file
// afterwards with no name then has a copy, and adds nothing.
//
// A named run that does not stand gets only those that cannot count in its place. They have the time
// of the first claim, so that no other agent's comes between them and takes one of the runs.
func (im *Import) useFileRuns(ctx context.Context, node *client.Client, round []Item) error {
	if err := im.observeAgain(ctx, node, round); err != nil {
		return fmt.Errorf("%w at %s, so copies of the file could count again; import it again: %w", ErrStopped, round[0].Where, err)
	}
	return nil
}

func (im *Import) observeAgain(ctx context.Context, node *client.Client, round []Item) error {
	var requests []json.RawMessage
	var firsts []*client.Claim // of each request's item
	for _, item := range round {
		c := item.claim
		if item.observed == nil || c == nil || item.Err != nil {
			continue
		}
		runs := item.fileRuns
		if item.named {
			held, err := im.judged(ctx, node, c)
			if err != nil {
				return err
			}
			if fails(held) && (held.Reason != client.Retracted || item.observed.At.IsZero()) { // with its `at`, the others are retracted too
				if runs, err = sharedRuns(ctx, node, item); err != nil {
					return err
				}
			}
		}
		for _, run := range runs {
			if run == item.observed.Run {
				continue
			}
			again := *item.observed
			if again.Run = run; again.At.IsZero() {
				again.DefaultAt = c.At
			}
			request, err := json.Marshal(again)
			if err != nil {
				return err
			}
			requests, firsts = append(requests, request), append(firsts, c)
		}
	}
	results, err := im.publishRound(ctx, node, requests)
	for i, result := range results {
		if result.Error != nil {
			err = cmp.Or(err, errors.New(result.Error.Detail))
		} else if result.Status != "" {
			im.Summary.merge(firsts[i], result.Claim)
		}
	}
	return err
}

// sharedRuns returns those of the file's runs that every agent who gave the item's name earlier has too. A claim under one
// is a copy for as long as the named claim is. Once those agents have withdrawn, it ties the file to the name in their place.
func sharedRuns(ctx context.Context, node *client.Client, item Item) ([]string, error) {
	var earlier []string
	held := map[[2]string]bool{} // by agent and run
	query := client.ClaimQuery{Finding: cmp.Or(item.claim.Finding, findingsOf(item.observed)[0].String()), Limit: client.MaxLimit}
	for c, err := range node.With(client.Stale()).AllClaims(ctx, query) {
		if err != nil {
			return nil, err
		}
		if c.Kind != client.Observe || c.Retracted || c.Revoked || c.ID >= item.claim.ID {
			continue
		}
		if held[[2]string{c.Agent, c.Run}] = true; c.Run == item.observed.Run {
			earlier = append(earlier, c.Agent)
		}
	}
	return slices.DeleteFunc(slices.Clone(item.fileRuns), func(run string) bool {
		return len(earlier) == 0 || slices.ContainsFunc(earlier, func(agent string) bool { return !held[[2]string{agent, run}] })
	}), nil
}

// judged returns a claim with whether it stands, and why not. It asks again where a node that is catching up did not say.
// A copy stays one whatever the node has yet to fetch. For any other answer the import waits for the node, once, and then goes by what that holds.
func (im *Import) judged(ctx context.Context, node *client.Client, c *client.Claim) (client.Claim, error) {
	if c.Stands != nil {
		return *c, nil
	}
	held, err := node.With(client.Stale()).Claim(ctx, c.ID)
	if err == nil && !fails(held) && !im.waited {
		held, err = caughtUp(im, node, func(node *client.Client) (client.Claim, error) { return node.Claim(ctx, c.ID) })
	}
	return held, err
}

// caughtUp waits for a node that is catching up, once in an import, and then reads what it holds.
func caughtUp[T any](im *Import, node *client.Client, read func(*client.Client) (T, error)) (T, error) {
	if !im.waited {
		if answer, err := read(node); !client.IsCatchingUp(err) {
			return answer, err
		}
		im.waited = true
	}
	return read(node.With(client.Stale()))
}

func fails(c client.Claim) bool { return c.Stands != nil && !*c.Stands }

// merge lets an item's claim speak for a later one of that item too: it becomes the first that
// stands, and is stored only if all are.
func (s *Summary) merge(c *client.Claim, later client.Claim) {
	status := c.Status
	if status == client.Stored && later.Status == client.Local {
		s.Stored, s.Local, status = s.Stored-1, s.Local+1, client.Local
	}
	if fails(*c) && !fails(later) {
		*c = later
	}
	c.Status = status
}
