package client

import (
	"context"
	"errors"
)

// OnProgress calls fn every second or two during a long preview, with about what share of it is done.
func OnProgress(fn func(share float64)) Option { return func(c *Client) { c.onProgress = fn } }

// preview is read for a dry run. It waits for as long as the node is working on that, whatever RetryFor says.
func preview[T any](ctx context.Context, c *Client, record string, query params) (T, error) {
	brief := c.With(func(c *Client) { c.prefer = "wait=2" })
	for {
		out, err := read[T](ctx, brief, "/v1/preview/"+record, query)
		p, refused := errors.AsType[*Problem](err)
		if !refused || p.Type != ProblemInProgress {
			return out, err
		}
		if c.onProgress != nil {
			c.onProgress(p.Progress)
		}
	}
}
