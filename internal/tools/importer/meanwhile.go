package importer

import (
	"context"
	"slices"
	"time"

	json "github.com/go-json-experiment/json/v1"

	"tallowreach.example/echomem/client"
)

// A meanwhile puts what has waited in a pipe, for its end or for its turn, in order with the claims that were made since they came.
type meanwhile struct {
	node  *client.Client // takes stale answers
	agent string
}

// placeFaults gives an `at` to each piped fault whose date would put it on the wrong side of a claim that the node holds.
func placeFaults(ctx context.Context, node *client.Client, round []Item) error {
	var m *meanwhile
	for i := range round {
		item := &round[i]
		if item.Request == nil || item.read.IsZero() {
			continue
		}
		if m == nil {
			status, err := node.Status(ctx)
			if err != nil {
				return err
			}
			m = &meanwhile{node: node, agent: status.Agent}
		}
		for _, finding := range findingsOf(item.observed) {
			at, err := m.place(ctx, item, finding.String())
			if err == nil && !at.IsZero() {
				item.observed.At = at.UTC()
				item.Request, err = json.Marshal(item.observed)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// place returns the time that a fault needs, or the zero time if its date will do.
func (m *meanwhile) place(ctx context.Context, item *Item, finding string) (at time.Time, err error) {
	now, err := m.node.Now(ctx)
	if err != nil {
		return at, err
	}
	came := item.read
	query := client.ClaimQuery{Finding: finding, Since: slices.MinFunc([]time.Time{item.read, item.date}, time.Time.Compare), Limit: client.MaxLimit}
	for c, err := range m.node.AllClaims(ctx, query) {
		switch {
		case err != nil:
			return at, err
		// The node would move a mere date past the retraction.
		case c.Kind == client.Retract && c.Agent == m.agent && madeAfter(c, came, now):
			return came, nil
		}
	}
	return at, nil
}

// madeAfter reports whether a claim is dated after a time, and was made after it too. Where the node does not know when it
// came, a date that is still ahead says nothing.
func madeAfter(c client.Claim, then, now time.Time) bool {
	if c.AcceptedAt.IsZero() {
		return c.At.After(then) && !c.At.After(now)
	}
	return c.At.After(then) && c.AcceptedAt.After(then)
}
