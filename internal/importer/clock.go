package importer

import (
	"encoding/json"
	"time"

	"tallowreach.example/echomem/client"
)

// oldestDate bounds how far a long import dates its claims back, so that none is born expired.
const oldestDate = time.Hour

// A clock dates all that an import publishes by when the import began, and not by how far it has got.
// A run goes to its earliest claim, so of agents that import the same files at once, one is first with every run.
type clock struct{ next time.Time }

// begin is called before each round. A live one is of lines that may be newer than the import.
func (c *clock) begin(now time.Time, live bool) {
	if now = now.Round(0); now.Sub(c.next) > oldestDate || live && now.After(c.next) {
		c.next = now
	}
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
