package importer

import (
	"context"
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
)

// oldestDate bounds how far a long import dates its claims back, so that none is born expired.
const oldestDate = time.Hour

// sameMoment is how far the clocks of a lab may differ, so no order is known of things that are closer, unless one node has seen both.
const sameMoment = 5 * time.Second

// A clock dates all that an import publishes by when the import began, and not by how far it has got.
// A run goes to its earliest claim, so of agents that import the same files at once, one is first with every run.
type clock struct {
	next time.Time
	// fixed says that it stays, however old it is.
	fixed bool
}

// begin is called before each item. A live one may be newer than the import.
func (c *clock) begin(now time.Time, live bool) {
	if now = now.Round(0); now.Sub(c.next) > oldestDate && !c.fixed || live && now.After(c.next) {
		c.next = now
	}
}

// date gives each request of a round its date. What came through a pipe goes by when it did. Lines are a microsecond
// apart, since their order has a meaning. Results and faults are not, so that agents may list the files in any order.
// From here on an item's times are by the node's clock.
func (c *clock) date(ctx context.Context, node *client.Client, round []Item) error {
	now := time.Now()
	var order []int
	for i, item := range round {
		if item.Request != nil || !item.place.IsZero() { // so that one line's date gives the others'
			order = append(order, i)
		}
	}
	if len(order) == 0 {
		return nil
	}
	ahead, err := node.ClockAhead(ctx)
	if err != nil {
		return err
	}
	now = now.Add(-ahead)
	slices.SortStableFunc(order, func(a, b int) int { return round[a].read.Compare(round[b].read) })
	for _, i := range order {
		item := round[i]
		if item.read.IsZero() {
			c.begin(now, false)
		} else {
			item.read = item.read.Add(-ahead)
			round[i].read = item.read
			if now.Sub(item.read) > oldestDate {
				item.read = now.Add(-oldestDate)
			}
			news, err := c.isNews(ctx, node, item)
			if err != nil {
				return err
			}
			c.begin(item.read, news)
		}
		if !item.again {
			round[i].date, round[i].again = c.next, c.fixed
		}
		if item.observed == nil {
			c.next = c.next.Add(time.Microsecond)
		}
	}
	return nil
}

// isNews reports whether an item from a pipe needs a date of its own. A result or fault does not
// if it came at the moment of the import's date, and its finding has no resolve, which may have listed that date.
func (c *clock) isNews(ctx context.Context, node *client.Client, item Item) (bool, error) {
	switch {
	case item.observed == nil || item.read.Sub(c.next) > sameMoment:
		return true, nil
	case !item.read.After(c.next),
		len(claim.NormalSubject(item.observed.Subject)) > claim.MaxSubject: // which no finding has, and no address may hold
		return false, nil
	}
	page, err := node.FirstFindings(ctx, client.FindingQuery{Subject: item.observed.Subject, Verdict: item.observed.Verdict, Limit: 1})
	return err == nil && len(page.Findings) > 0 && page.Findings[0].Joined().ResolvedBy != "", err
}
