package client

import (
	"context"
	"strings"
)

// ExplainFinding says why a finding has its count.
func (c *Client) ExplainFinding(ctx context.Context, id string) (Explanation, error) {
	return c.explain(ctx, findingPath(id), 0)
}

// ExplainClaim says why a claim has its count.
func (c *Client) ExplainClaim(ctx context.Context, id string) (Explanation, error) {
	return c.explain(ctx, claimPath(id), 0)
}

// Explain is ExplainClaim or ExplainFinding, whichever the form of id calls for.
func (c *Client) Explain(ctx context.Context, id string) (Explanation, error) {
	return c.ExplainBriefly(ctx, id, 0)
}

// ExplainBriefly is Explain with at most limit witnesses and limit rivals, which
// costs little however high the count. Zero is the node's own limit.
func (c *Client) ExplainBriefly(ctx context.Context, id string, limit int) (Explanation, error) {
	if strings.Contains(id, "-") {
		return c.explain(ctx, claimPath(id), limit)
	}
	return c.explain(ctx, findingPath(id), limit)
}

func (c *Client) explain(ctx context.Context, path string, limit int) (Explanation, error) {
	return read[Explanation](ctx, c, path+"/explain", params{}.number("limit", limit))
}
