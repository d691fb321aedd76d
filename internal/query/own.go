package query

import (
	"context"
	"errors"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/store/ledger"
)

// Accepted is a block that the store has just accepted, and its seq.
type Accepted struct {
	Seq   uint64
	Block claim.Block
}

// mostJudging is how long the reply to a publish waits to learn whether its claim stands in a large finding. A fold can take a minute.
const mostJudging = 2 * time.Second

var errMayFold = errors.New("the claim is in a large finding")

// Published is Claim for the reply to the publish of an accepted claim. Given its block, it neither reads nor hashes that again,
// and the result points into it. If a fold takes too long, the result does not say whether the claim stands.
func (q *Queries) Published(id claim.ID, just Accepted) (Resolved, error) {
	read := func(v *View) (Resolved, error) {
		if just.Block.Payload == nil || !v.Holds(just.Seq) { // a drop may have come between
			return v.lookUp(&id, just.Block)
		}
		return v.resolveBlock(just.Seq, id, just.Block)
	}
	r, err := Answer(context.Background(), q, func(v *View) (Resolved, error) {
		v.mayNotFold = true
		return read(v)
	})
	if !errors.Is(err, errMayFold) {
		return r, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), mostJudging)
	defer cancel()
	judged := make(chan Resolved, 1)
	go func() { // a fold that has begun goes on, for later readers
		defer close(judged)
		if r, err := Answer(ctx, q, read); err == nil {
			judged <- r
		}
	}()
	select {
	case r, inTime := <-judged:
		if inTime {
			return r, nil
		}
	case <-ctx.Done():
	}
	r, err = Answer(context.Background(), q, func(v *View) (Resolved, error) {
		v.judged = map[claim.ID]judgement{id: {status: counting.Stands}}
		return read(v)
	})
	r.Stands = false
	return r, err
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
