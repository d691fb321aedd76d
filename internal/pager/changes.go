package pager

import (
	"context"
	"errors"
	"slices"
	"time"

	"tallowreach.example/echomem/client"
)

// A change is what has happened to a finding since a moment, and may not show in its LastAt.
type change int

const (
	unchanged change = iota
	added            // it has a new statement or resolve
	shaken           // a retraction may have reached one of its claims, or their roots
)

// callCost is about how many claims a node lists in the time that a call takes.
const callCost = 50

var errTooMany = errors.New("it is quicker to judge each finding")

// mayHideChange reports whether a finding has a claim that is neither a witness nor a relay. If not, LastAt tells all.
func mayHideChange(f client.Finding) bool { return f.Claims-f.Relays > f.Count }

// changesSince names the changes to some findings, which must have been listed before.
// It takes them all as shaken rather than read more claims than judging them would.
func changesSince(ctx context.Context, node *client.Client, moment time.Time, findings []client.Finding) (map[string]change, error) {
	s := search{node: node, changes: map[string]change{}, retracted: map[string]map[string]bool{}}
	for _, f := range findings {
		if mayHideChange(f) {
			s.budget += callCost + f.Claims
		}
	}
	if s.budget == 0 {
		return nil, nil
	}
	err := s.each(ctx, client.ClaimQuery{Since: moment}, s.takeLater)
	for agent := range s.retracted {
		if err == nil {
			err = s.shakeConclusions(ctx, agent)
		}
	}
	if errors.Is(err, errTooMany) {
		for _, f := range findings {
			if mayHideChange(f) {
				s.changes[f.ID] = shaken
			}
		}
		err = nil
	}
	return s.changes, err
}

type search struct {
	node      *client.Client
	budget    int // the claims that it may yet read
	changes   map[string]change
	retracted map[string]map[string]bool // by agent and finding
}

func (s *search) each(ctx context.Context, query client.ClaimQuery, take func(client.Claim)) error {
	query.Limit = client.MaxLimit
	for c, err := range s.node.AllClaims(ctx, query) {
		if err != nil {
			return err
		}
		if s.budget--; s.budget < 0 {
			return errTooMany
		}
		take(c)
	}
	return nil
}

func (s *search) takeLater(c client.Claim) {
	if c.Kind == client.Retract {
		if s.retracted[c.Agent] == nil {
			s.retracted[c.Agent] = map[string]bool{}
		}
		s.changes[c.Finding], s.retracted[c.Agent][c.Finding] = shaken, true
	} else if c.Kind != client.Relay {
		s.changes[c.Finding] = max(s.changes[c.Finding], added)
	}
}

// shakeConclusions finds where an agent has concluded from what it has retracted since. Its claims come parents first.
func (s *search) shakeConclusions(ctx context.Context, agent string) error {
	firm := map[string]bool{} // another agent's claim is not, as it may relay one of these
	return s.each(ctx, client.ClaimQuery{Agent: agent}, func(c client.Claim) {
		retracted := c.Kind == client.Observe && s.retracted[agent][c.Finding]
		if !retracted && !slices.ContainsFunc(c.Parents, func(id string) bool { return !firm[id] }) {
			firm[c.ID] = true
		} else if c.Kind == client.Derive && c.Reason != client.Borrowed {
			s.changes[c.Finding] = shaken
		}
	})
}
