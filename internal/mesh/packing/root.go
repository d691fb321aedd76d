package packing

import (
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/spread"
	"tallowreach.example/echomem/internal/pack"
	"tallowreach.example/echomem/internal/store"
)

// AtRoot returns a store which, while this node is a root, packs what comes plain before it is stored.
// Each wave is then only copied from the log, however many children have a turn.
func (p *Packer) AtRoot(s links.Store) links.Store { return rootStore{s, p} }

type rootStore struct {
	links.Store
	packer *Packer
}

func (s rootStore) Ingest(blocks []claim.Block, o store.IngestOptions) ([]store.Result, error) {
	packed := 0
	for i := range o.Frames {
		packed += len(o.Frames[i].Blocks)
	}
	if s.packer.isRoot() && packed < len(blocks) {
		var plain []claim.Block
		codes := pack.CodesOf(o.Frames, blocks)
		for i := range blocks {
			if codes == nil || codes[i].IsZero() {
				plain = append(plain, blocks[i])
			}
		}
		o.Frames = slices.Concat(o.Frames, s.packer.Pack(plain))
	}
	return s.Store.Ingest(blocks, o)
}

// ForWaves returns a store which, while this node is a root, packs what it reads plain, such as claims that have waited in the pool.
func (p *Packer) ForWaves(s spread.Store) spread.Store { return waveStore{s, p} }

type waveStore struct {
	spread.Store
	packer *Packer
}

func (s waveStore) ReadFrames(positions []uint64, maxBytes int) (frames []pack.Frame, n int, err error) {
	frames, n, err = s.Store.ReadFrames(positions, maxBytes)
	if s.packer.isRoot() {
		frames = s.packer.Complete(frames)
	}
	return frames, n, err
}
