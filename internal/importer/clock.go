package importer

import (
	"context"
	"encoding/json"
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
type clock struct{ next time.Time }

// begin is called before each round. A live one is of lines that may be newer than the import.
func (c *clock) begin(now time.Time, live bool) {
	if now = now.Round(0); now.Sub(c.next) > oldestDate || live && now.After(c.next) {
		c.next = now
	}
}

// isNews reports whether a round from a pipe needs a date of its own. A report, which was read whole
// by the given time, does not if that is the moment of the import's date, and no resolve lies between.
func (c *clock) isNews(ctx context.Context, node *client.Client, round []Item, read time.Time) (bool, error) {
	for _, item := range round {
		switch {
		case item.Request == nil:
			continue
		case item.observed == nil || read.Sub(c.next) > sameMoment:
			return true, nil
		case !read.After(c.next):
			return false, nil
		case len(claim.NormalSubject(item.observed.Subject)) > claim.MaxSubject: // which no finding has, and no address may hold
			continue
		}
		page, err := node.FirstFindings(ctx, client.FindingQuery{Subject: item.observed.Subject, Verdict: item.observed.Verdict, Limit: 1})
		if err != nil || len(page.Findings) > 0 && !page.Findings[0].ResolvedAt.Before(c.next) {
			return true, err
		}
	}
	return false, nil
}

// date gives an item's request a time, unless it has one. Lines are a microsecond apart, since their
// order has a meaning. Results and faults are not, so that agents may list the files in any order.
func (c *clock) date(item Item) json.RawMessage {
	request := client.PinJSONAt(item.Request, c.next.UTC())
	if item.observed == nil {
		c.next = c.next.Add(time.Microsecond)
	}
	return request
}
