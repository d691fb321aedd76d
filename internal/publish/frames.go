package publish

import (
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/pack"
)

// pack has the mesh pack the blocks of some claims. The log and every peer then take the same bytes.
func (p *Publisher) pack(sealed []*Outcome, blocks []claim.Block) []pack.Frame {
	frames := p.Mesh.Pack(blocks)
	for i := range frames {
		for range frames[i].Blocks {
			sealed[0].frame, sealed = &frames[i], sealed[1:]
		}
	}
	return frames
}

// framesOfAccepted returns the blocks of the claims that are not pending, in order. Those that make up a whole frame stay packed.
func framesOfAccepted(taken []*Outcome) (frames []pack.Frame) {
	for len(taken) > 0 {
		first := taken[0]
		n := slices.IndexFunc(taken, func(o *Outcome) bool { return o.frame != first.frame || o.Pending != first.Pending })
		if n < 0 {
			n = len(taken)
		}
		switch {
		case first.Pending:
		case first.frame != nil && n == len(first.frame.Blocks):
			frames = append(frames, *first.frame)
		default:
			blocks := make([]claim.Block, n)
			for i := range blocks {
				blocks[i] = taken[i].block
			}
			frames = append(frames, pack.Frame{Blocks: blocks})
		}
		taken = taken[n:]
	}
	return frames
}
