package importer

import (
	"context"
	"maps"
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
	var rivals []string // the origins whose runs it would take
	query := client.ClaimQuery{Finding: finding, Since: slices.MinFunc([]time.Time{item.read, item.date}, time.Time.Compare), Limit: client.MaxLimit}
	for c, err := range m.node.AllClaims(ctx, query) {
		switch {
		case err != nil:
			return at, err
		// The node would move a mere date past the retraction.
		case c.Kind == client.Retract && c.Agent == m.agent && madeAfter(c, came, now):
			return came, nil
		case !item.named && len(item.fileRuns) > 1 && c.Agent != m.agent && standsOn(c, item.fileRuns) && !slices.Contains(rivals, c.Agent):
			rivals = append(rivals, c.Agent)
		}
	}
	for i := 0; i < len(rivals) && at.IsZero() && err == nil; i++ {
		at, err = m.afterRival(ctx, item, finding, rivals[i])
	}
	return at, err
}

// madeAfter reports whether a claim is dated after a time, and was made after it too. Where the node does not know when it
// came, a date that is still ahead says nothing.
func madeAfter(c client.Claim, then, now time.Time) bool {
	if c.AcceptedAt.IsZero() {
		return c.At.After(then) && !c.At.After(now)
	}
	return c.At.After(then) && c.AcceptedAt.After(then)
}

// afterRival returns a time at which a fault is a copy, if an origin has all its runs and was first with only some. The two would
// otherwise both count. All runs keep one time, so of importers that do not see each other, one is still first with them all.
func (m *meanwhile) afterRival(ctx context.Context, item *Item, finding, rival string) (time.Time, error) {
	first := map[string]time.Time{} // by run
	for c, err := range m.node.AllClaims(ctx, client.ClaimQuery{Finding: finding, Agent: rival, Limit: client.MaxLimit}) {
		if err != nil {
			return time.Time{}, err
		}
		if at, held := first[c.Run]; standsOn(c, item.fileRuns) && (!held || c.At.Before(at)) {
			first[c.Run] = c.At
		}
	}
	times := slices.SortedFunc(maps.Values(first), time.Time.Compare)
	if len(times) < len(item.fileRuns) || times[0].After(item.date) || times[len(times)-1].Before(item.date) {
		return time.Time{}, nil
	}
	return times[len(times)-1].Add(time.Microsecond), nil
}

func standsOn(c client.Claim, runs []string) bool {
	return c.Kind == client.Observe && !fails(c) && slices.Contains(runs, c.Run)
}
