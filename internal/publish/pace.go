package publish

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/pause"
	"tallowreach.example/echomem/internal/store"
)

// Whatever is stored is spread at once, ahead of the heartbeats and the claims of others, and the lab's window learns
// of it too late. So a request of over wholeBytes is stored a piece at a time, as fast as the lab keeps up.
const (
	wholeBytes, pieceBytes = 4 << 20, 256 << 10
	// The rate, in bytes a second, grows by a factor each second while the lab keeps up. It is cut when the lab falls
	// behind, and nothing more is stored until that has passed.
	firstRate, growth, cut = 3 << 20, 1.4, 0.7
	strainPoll             = 20 * time.Millisecond
	// After longestPacing the rest is stored at once, since clients give up on a node that is silent for 45 s.
	longestPacing = 38 * time.Second
)

// A pacer spaces out the pieces of one request.
type pacer struct {
	mesh    Mesh
	recheck func() error
	rate    float64
	// The last piece was stored at last, and pacing ends at end.
	last, end time.Time
}

// wait returns once the lab has room for more, after a piece of so many bytes. One that was all held already
// gives the lab nothing to spread, so a retry passes at once over what an earlier try has stored.
func (p *pacer) wait(ctx context.Context, bytes int, fresh bool) error {
	if !fresh {
		p.last = time.Now()
		return cmp.Or(ctx.Err(), p.recheck())
	}
	due := p.last.Add(time.Duration(float64(bytes) / p.rate * float64(time.Second)))
	if err := pause.For(ctx, min(time.Until(due), time.Until(p.end))); err != nil {
		return err
	}
	if p.rate *= math.Pow(growth, due.Sub(p.last).Seconds()); p.mesh.Strained() {
		p.rate = max(p.rate*cut, pieceBytes)
	}
	for p.mesh.Strained() && time.Now().Before(p.end) {
		if err := pause.For(ctx, strainPoll); err != nil {
			return err
		}
	}
	p.last = time.Now()
	return p.recheck()
}

// storePaced is Store.Ingest for the blocks of one request.
func (p *Publisher) storePaced(ctx context.Context, r *Request, blocks []claim.Block, options store.IngestOptions) ([]store.Result, error) {
	left := 0
	for i := range blocks {
		left += blocks[i].Size()
	}
	if r.Recheck == nil || left <= wholeBytes {
		return p.Store.Ingest(blocks, options)
	}
	ids, order, results := options.IDs, make([]int, len(blocks)), make([]store.Result, len(blocks))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(ids[a].Clock(), ids[b].Clock()) }) // parents first
	pace := pacer{mesh: p.Mesh, recheck: r.Recheck, rate: firstRate, last: time.Now(), end: time.Now().Add(longestPacing)}
	for {
		var piece []claim.Block
		bytes := 0
		for options.IDs = nil; len(piece) < len(order) && bytes < pieceBytes; {
			i := order[len(piece)]
			piece, options.IDs, bytes = append(piece, blocks[i]), append(options.IDs, ids[i]), bytes+blocks[i].Size()
		}
		held, _, err := p.Store.AnyBlocks(options.IDs, bytes)
		if err != nil {
			return nil, err
		}
		stored, err := p.Store.Ingest(piece, options)
		if err != nil {
			return nil, err
		}
		for i := range stored {
			results[order[i]] = stored[i]
		}
		if order = order[len(piece):]; len(order) == 0 {
			return results, nil
		}
		if err := pace.wait(ctx, bytes, len(held) < len(piece)); err != nil {
			return nil, err
		}
	}
}
