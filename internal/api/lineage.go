package api

import (
	"context"
	"errors"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
)

const (
	// maxBeyond is how many witnesses stand for what a cut lineage leaves out.
	maxBeyond = 6
	// beyondDeadline bounds the search for them. The lineage is of use without.
	beyondDeadline = time.Second
)

func (s *server) routeLineage() {
	read(s, "get-lineage", "/v1/claims/{id}/lineage", "Read a claim's ancestry, folded small enough to draw", inTurn(s, s.getLineage))
}

func (s *server) getLineage(c *call, params *idParams) (client.Lineage, error) {
	tip, err := s.lookUpAccepted("id", params.ID)
	if err != nil {
		return client.Lineage{}, err
	}
	lineage, err := foldLineage(c, s.Store.Claim, tip.ID)
	if err == nil && lineage.Cut {
		lineage.Beyond, err = s.witnessesBeyond(c, tip.ID, lineage.Nodes)
	}
	lineage.View = c.view()
	return lineage, err
}

// witnessesBeyond returns observations beneath id by some origins that no drawn node shows.
func (s *server) witnessesBeyond(ctx context.Context, id claim.ID, drawn []client.LineageNode) ([]client.LineageNode, error) {
	ctx, cancel := context.WithTimeout(ctx, beyondDeadline)
	defer cancel()
	roots, err := s.Store.Roots(ctx, id)
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	shown := make(map[string]bool)
	for _, n := range drawn {
		shown[n.Agent] = shown[n.Agent] || n.Kind == client.Observe && !n.Revoked
	}
	var beyond []client.LineageNode
	for _, w := range roots.Witnesses {
		if shown[w.Origin] || len(beyond) == maxBeyond {
			continue
		}
		observation, err := s.Store.Claim(w.ID)
		if err != nil {
			return nil, err
		}
		beyond = append(beyond, lineageNodeOf(&observation))
	}
	return beyond, nil
}
