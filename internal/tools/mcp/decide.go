package mcp

import (
	"context"
	"net/http"

	"tallowreach.example/echomem/client"
)

// decide makes the reads on which a publish depends, to tell what a question asks. A node that is only behind still takes publishes,
// so it is asked for what it holds. One that is filling may hold nothing, so only answers that it has passed to a peer will do.
func (s *server) decide(ctx context.Context, question string, read func(node *client.Client, agent string) error) error {
	node := s.node.With(client.Stale())
	status, err := node.Status(ctx)
	if err != nil {
		return err
	}
	filling, passed := !status.RefillingSince.IsZero(), false
	if filling {
		node = s.node.With(client.RetryFor(0), client.OnView(func(v client.View) { passed = passed || v.Via != "" }))
	}
	if err = read(node, status.Agent); client.IsCatchingUp(err) || filling && !passed {
		return &client.Problem{
			Type: client.ProblemUndecided, Status: http.StatusServiceUnavailable,
			Detail: "nothing new was published: the node is filling its disk, and cannot yet tell " + question,
		}
	}
	return err
}
