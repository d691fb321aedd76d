package query

import (
	"context"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/ledger"
)

// JustAccepted is Claim for a caller that has the block, which the store has accepted at seq. It neither reads nor
// hashes that again. The result points into the block.
func (q *Queries) JustAccepted(seq uint64, id claim.ID, block claim.Block) (Resolved, error) {
	return Answer(context.Background(), q, func(v *View) (Resolved, error) {
		if !v.Holds(seq) { // a drop has come between
			return v.lookUp(&id, block)
		}
		return v.resolveBlock(seq, id, block)
	})
}

func (v *View) resolveBlock(seq uint64, id claim.ID, block claim.Block) (_ Resolved, err error) {
	h := ledger.Held{ID: id}
	h.Record.Block = block
	if err := new(claim.Decoder).DecodeWithoutID(block.Payload, &h.Claim); err != nil {
		return Resolved{}, err
	}
	if h.Record.Position, err = v.PositionOf(seq); err != nil {
		return Resolved{}, err
	}
	return v.resolveHeld(seq, h)
}
