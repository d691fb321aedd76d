package api

import (
	"context"
	"errors"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/query"
)

const (
	// maxBeyond is how many witnesses stand for what a cut lineage leaves out.
	maxBeyond = 6
	// rootsDeadline bounds the search for them, and for the origins that stand. The lineage is of use without.
	rootsDeadline = time.Second
)

func (s *server) routeLineage() {
	read(s, "get-lineage", "/v1/claims/{id}/lineage", "Read a claim's ancestry, folded small enough to draw", inTurn(s, s.getLineage))
}

func (s *server) getLineage(c *call, params *idParams) (client.Lineage, error) {
	tip, err := s.lookUpAccepted("id", params.ID)
	if err != nil {
		return client.Lineage{}, err
	}
	lineage, err := foldLineage(c, s.Queries.Claim, tip.ID)
	if err != nil {
		return lineage, goneSince(err)
	}
	lineage.View = c.view()
	ctx, cancel := context.WithTimeout(c, rootsDeadline)
	defer cancel()
	roots, err := s.Queries.Roots(ctx, tip.ID)
	if errors.Is(err, context.DeadlineExceeded) {
		return lineage, nil
	}
	lineage.Standing = &roots.Standing
	if err == nil && lineage.Cut {
		lineage.Beyond, err = s.witnessesBeyond(roots.Witnesses, lineage.Nodes)
	}
	return lineage, err
}

// witnessesBeyond returns the observations of some origins that no drawn node shows.
func (s *server) witnessesBeyond(witnesses []query.Witness, drawn []client.LineageNode) ([]client.LineageNode, error) {
	shown := make(map[string]bool)
	for _, n := range drawn {
		shown[n.Agent] = shown[n.Agent] || n.Kind == client.Observe && !n.Revoked
	}
	var beyond []client.LineageNode
	for _, w := range witnesses {
		if shown[w.Origin] || len(beyond) == maxBeyond {
			continue
		}
		observation, err := s.Queries.Claim(w.ID)
		if err != nil {
			return nil, err
		}
		beyond = append(beyond, lineageNodeOf(&observation))
	}
	return beyond, nil
}
