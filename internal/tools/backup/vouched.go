package backup

import (
	"context"
	"slices"
	"time"

	"tallowreach.example/echomem/client"
)

// Vouched says what an export stands for: all that the connected nodes held at SyncedAt. That need not be all that they
// had acknowledged. If both disks with a claim are replaced before it spreads, no node is left that knows of it.
type Vouched struct {
	client.View
	// Refilled has the latest first.
	Refilled []Refill `json:"refilled,omitempty"`
}

// Refill is the last time at which a node was refilled from its peers, after a loss of its disk with no drain.
type Refill struct {
	Node string    `json:"node"`
	At   time.Time `json:"at"`
}

func refills(ctx context.Context, node *client.Client) (refilled []Refill, err error) {
	roster, err := node.RosterHealth(ctx)
	for _, member := range roster.Nodes {
		if member.RefilledAt != nil {
			refilled = append(refilled, Refill{member.Name, *member.RefilledAt})
		}
	}
	slices.SortStableFunc(refilled, func(a, b Refill) int { return b.At.Compare(a.At) })
	return refilled, err
}
