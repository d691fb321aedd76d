package api

import (
	"context"
	"errors"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/mesh/copies/peers"
	"tallowreach.example/echomem/internal/mesh/health"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/store"
)

// otherPools finds room in the lab for the pending claims of one import. A backup has those of every node, which no one pool need hold.
type otherPools struct {
	*server
	// closed has the shares that have left a claim out, and are offered no more.
	closed map[poolShare]bool
}

// A poolShare is what a node's pool allows an origin or, for "", the whole of it.
type poolShare struct{ node, origin string }

// An overflow is a claim that this node has verified, and has no room for.
type overflow struct {
	block  claim.Block
	result *store.Result
}

// place offers other nodes the blocks that were refused for a full pool, and returns the results with those pending that one has taken.
func (o *otherPools) place(ctx context.Context, blocks []claim.Block, results []store.Result) []store.Result {
	results = slices.Clone(results)
	bySigner := map[claim.EnrolmentID][]overflow{}
	for i := range results {
		if !errors.Is(results[i].Err, store.ErrPoolFull) {
			continue
		}
		if c, _, err := claim.DecodeInPlace(blocks[i].Payload); err == nil {
			bySigner[c.Enrolment] = append(bySigner[c.Enrolment], overflow{blocks[i], &results[i]})
		}
	}
	for enrolment, left := range bySigner {
		signer, _ := o.Registry.View().Signer(enrolment)
		for _, node := range o.candidates(signer.Node) {
			left = o.offer(ctx, poolShare{node, signer.Origin}, left)
		}
	}
	return results
}

// candidates names the other permanent nodes. An agent's own comes first, since its claims waited there before.
// Those that seem to be away come last: they may only just have started.
func (o *otherPools) candidates(home string) []string {
	var heard, silent []string
	states, first := o.Mesh.Health(), 0
	for _, n := range o.Registry.View().Permanent() {
		if n.Name == home {
			first = len(heard)
		}
		switch {
		case n.Name == o.Node:
		case states[n.Name].State == health.Silent:
			silent = append(silent, n.Name)
		default:
			heard = append(heard, n.Name)
		}
	}
	return slices.Concat(heard[first:], heard[:first], silent)
}

// offer gives a share one page after another until it is full, and returns the claims that it has not taken.
func (o *otherPools) offer(ctx context.Context, to poolShare, claims []overflow) (left []overflow) {
	whole := poolShare{node: to.node}
	for len(claims) > 0 && !o.closed[to] && !o.closed[whole] {
		var ids []claim.ID
		var blocks []claim.Block
		for size := 0; size < peers.PageBytes && len(ids) < len(claims); {
			c := claims[len(ids)]
			ids, blocks, size = append(ids, c.result.ID), append(blocks, c.block), size+c.block.Size()
		}
		held, err := o.Mesh.GiveToPool(ctx, to.node, ids, blocks)
		if err != nil {
			o.closed[whole] = true
			break
		}
		for i, holding := range held {
			if holding == wire.Absent {
				left, o.closed[to] = append(left, claims[i]), true
			} else {
				claims[i].result.Status, claims[i].result.Err = store.Pending, nil
			}
		}
		claims = claims[len(ids):]
	}
	return append(left, claims...)
}
