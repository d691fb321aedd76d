package client

import (
	"context"
	"errors"
	"strings"
)

// Explain is ExplainClaim or ExplainFinding, whichever the form of id calls for.
func (c *Client) Explain(ctx context.Context, id string) (Explanation, error) {
	return c.ExplainBriefly(ctx, id, 0)
}

// ExplainBriefly is Explain with at most limit witnesses and limit rivals, which
// costs little however high the count. Zero is the node's own limit.
func (c *Client) ExplainBriefly(ctx context.Context, id string, limit int) (Explanation, error) {
	path := findingPath(id)
	if strings.Contains(id, "-") {
		path = claimPath(id)
	}
	return read[Explanation](ctx, c, path+"/explain", params{}.number("limit", limit))
}

// FirstFindings returns the first q.Limit findings, which may be more than
// MaxLimit. Unlike one page, the result is short only if there are no more.
func (c *Client) FirstFindings(ctx context.Context, q FindingQuery) (FindingPage, error) {
	found, want := []Finding{}, q.Limit
	for {
		q.Limit = min(want-len(found), MaxLimit)
		page, err := c.Findings(ctx, q)
		found = append(found, page.Findings...)
		if err != nil || page.Next == "" || len(found) >= want {
			page.Findings = found
			return page, err
		}
		q.After = page.Next
	}
}

// FirstClaims is FirstFindings for claims.
func (c *Client) FirstClaims(ctx context.Context, q ClaimQuery) (ClaimPage, error) {
	found, want := []Claim{}, q.Limit
	for {
		q.Limit = min(want-len(found), MaxLimit)
		page, err := c.Claims(ctx, q)
		found = append(found, page.Claims...)
		if err != nil || page.Next == "" || len(found) >= want {
			page.Claims = found
			return page, err
		}
		q.After = page.Next
	}
}

// Temporary reports whether a call failed because the node could not be reached,
// or refused for load, state or space. It may then succeed later.
func Temporary(err error) bool {
	if p, ok := errors.AsType[*Problem](err); ok {
		return p.Temporary()
	}
	_, ok := errors.AsType[unreachable](err)
	return ok
}
