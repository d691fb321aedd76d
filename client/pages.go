package client

import (
	"context"
	"iter"
)

// AllFindings yields the findings of every page. An error is the last thing it yields.
func (c *Client) AllFindings(ctx context.Context, q FindingQuery) iter.Seq2[Finding, error] {
	return pages(q.After, func(after string) ([]Finding, string, error) {
		q.After = after
		page, err := c.Findings(ctx, q)
		return page.Findings, page.Next, err
	})
}

// AllClaims yields the claims of every page. An error is the last thing it yields.
func (c *Client) AllClaims(ctx context.Context, q ClaimQuery) iter.Seq2[Claim, error] {
	return pages(q.After, func(after string) ([]Claim, string, error) {
		q.After = after
		page, err := c.Claims(ctx, q)
		return page.Claims, page.Next, err
	})
}

// AllEvidence yields a finding's evidence from every page. An error is the last thing it yields.
func (c *Client) AllEvidence(ctx context.Context, finding, like string) iter.Seq2[GivenEvidence, error] {
	return pages("", func(after string) ([]GivenEvidence, string, error) {
		page, err := c.Evidence(ctx, finding, like, after)
		return page.Evidence, page.Next, err
	})
}

// AllIDs yields every accepted id above after, in order. An error is the last thing it yields.
func (c *Client) AllIDs(ctx context.Context, after string) iter.Seq2[string, error] {
	return pages(after, func(after string) ([]string, string, error) {
		page, err := c.IDs(ctx, after, MaxLimit)
		return page.IDs, page.Next, err
	})
}

func pages[T any](start string, fetch func(after string) ([]T, string, error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for after := start; ; {
			items, next, err := fetch(after)
			if err != nil {
				var none T
				yield(none, err)
				return
			}
			for _, item := range items {
				if !yield(item, nil) {
					return
				}
			}
			if after = next; after == "" {
				return
			}
		}
	}
}

// FirstFindings returns the first q.Limit findings, which may be more than
// MaxLimit. Unlike one page, the result is short only if there are no more. Its View is the least of any page.
func (c *Client) FirstFindings(ctx context.Context, q FindingQuery) (FindingPage, error) {
	var last FindingPage
	found, err := firstItems(q.Limit, q.After, func(limit int, after string) (_ []Finding, _ string, err error) {
		q.Limit, q.After = limit, after
		before := last.View
		last, err = c.Findings(ctx, q)
		last.View = before.Least(last.View)
		return last.Findings, last.Next, err
	})
	last.Findings = found
	return last, err
}

// FirstClaims is FirstFindings for claims.
func (c *Client) FirstClaims(ctx context.Context, q ClaimQuery) (ClaimPage, error) {
	var last ClaimPage
	var latest View // of the reply that was not retried
	noting := c.With(OnView(func(v View) {
		latest = v
		if c.onView != nil {
			c.onView(v)
		}
	}))
	found, err := firstItems(q.Limit, q.After, func(limit int, after string) (_ []Claim, _ string, err error) {
		q.Limit, q.After = limit, after
		before := last.Covered
		last, err = noting.Claims(ctx, q)
		last.Covered = before.Least(latest)
		return last.Claims, last.Next, err
	})
	last.Claims = found
	return last, err
}

// firstItems joins pages until it has want items. It asks for no more than
// that, so the last page's Next goes on from the last item.
func firstItems[T any](want int, after string, fetch func(limit int, after string) ([]T, string, error)) ([]T, error) {
	found := []T{}
	for {
		items, next, err := fetch(min(want-len(found), MaxLimit), after)
		found = append(found, items...)
		if err != nil || next == "" || len(found) >= want {
			return found, err
		}
		after = next
	}
}
