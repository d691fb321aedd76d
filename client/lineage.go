package client

import (
	"context"
	"time"
)

// Lineage is a claim's ancestry, made small enough to draw. Relays, and long
// runs of derivations that rest on one claim each, are folded into its links.
type Lineage struct {
	Count    int           `json:"count" doc:"The claim's count. Exact even if the lineage is cut."`
	Standing *int          `json:"standing,omitempty" doc:"As in the claim's roots. Absent if that took over a second."`
	Nodes    []LineageNode `json:"nodes" doc:"The claim itself, then its ancestors, newest first."`
	Links    []LineageLink `json:"links"`
	Cut      bool          `json:"cut" doc:"Older ancestors were left out, for size."`
	// Beyond has witnesses of some of the origins that were cut off.
	Beyond []LineageNode `json:"beyond" doc:"If cut: one observation each for some of the counted origins that no node shows."`
	View
}

// LineageNode is one claim of a Lineage.
type LineageNode struct {
	ID          string     `json:"id"`
	Kind        Kind       `json:"kind" enum:"observe,relay,derive,retract,resolve"`
	Agent       string     `json:"agent"`
	At          time.Time  `json:"at"`
	Subject     string     `json:"subject"`
	Summary     string     `json:"summary" doc:"The verdict or, if there is none, the start of the body."`
	Count       int        `json:"count"`
	Revoked     bool       `json:"revoked,omitempty"`
	Retracted   bool       `json:"retracted,omitempty"`
	WithdrawnBy Withdrawal `json:"withdrawn_by,omitempty" enum:"retraction,void,roots"`
	Run         string     `json:"run,omitempty"`
	Copied      bool       `json:"copied,omitempty" doc:"It does not count in its finding, since another origin reported its run first."`
	Withheld    bool       `json:"withheld,omitempty"`
	Cut         bool       `json:"cut,omitempty" doc:"It rests on claims that were left out."`
}

// LineageLink stands for every path from one node up to another that passes through no third.
type LineageLink struct {
	From    string `json:"from" doc:"The ancestor."`
	To      string `json:"to"`
	Paths   int    `json:"paths" doc:"The paths side by side, where they are most."`
	Relays  int    `json:"relays" doc:"The most relays on any one path."`
	Derives int    `json:"derives" doc:"The most derivations on any one path."`
}

// Lineage returns an accepted claim's ancestry, for drawing.
func (c *Client) Lineage(ctx context.Context, id string) (Lineage, error) {
	return read[Lineage](ctx, c, claimPath(id)+"/lineage", params{})
}
