package client

import (
	"context"
	"time"
)

// NextQuery says what work an agent wants. Zero fields take the node's defaults.
type NextQuery struct {
	Prefix, Verdict string
	// Want is how many witnesses a finding needs: 2 by default.
	Want int
	// GiveUp leaves out a finding that so many agents have failed to reproduce: 3 by default.
	GiveUp int
	// Limit is how many findings the agent will verify before it asks again: 1 by default.
	Limit int
	// Patience is how long one verification may take before another agent is offered the finding: 10 minutes by default.
	Patience time.Duration
}

// Work is the findings that an agent should verify.
type Work struct {
	Findings []Finding `json:"findings"`
	Waiting  int       `json:"waiting" doc:"If there are fewer findings than limit: at least so many more are left to other agents for now. If it is above 0, ask again in a few seconds."`
	View
}

// Next returns findings that this agent should verify: open ones with too few witnesses, on whose subjects it has given no verdict.
// The most severe come first, and other agents get other findings. This one gets the same again until it has published a verdict, or the patience has run out.
func (c *Client) Next(ctx context.Context, q NextQuery) (Work, error) {
	query := params{}.text("prefix", q.Prefix).text("verdict", q.Verdict).number("want", q.Want).number("give_up", q.GiveUp).number("limit", q.Limit)
	if q.Patience != 0 {
		query.text("patience", q.Patience.String())
	}
	return read[Work](ctx, c, "/v1/next", query)
}
