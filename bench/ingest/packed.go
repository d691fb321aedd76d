//go:build linux

package main

import (
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/pack"
	"tallowreach.example/echomem/internal/store"
)

func (b *bench) open() (*store.Store, error) {
	return store.Open(store.Options{Dir: *dir, Signers: b.registry, KeepPlain: func() bool { return *form == "plain" }})
}

// sent is a batch as a peer sends it.
type sent struct {
	blocks []claim.Block
	frames []pack.Frame
}

func (b *bench) send(size int) {
	if *form == "packed" {
		n := 0
		for bytes := 0; n < len(b.blocks) && bytes < pack.FullSample; n++ {
			bytes += b.blocks[n].Size()
		}
		b.dictionary = pack.Train(b.blocks[:n])
	}
	packer := pack.NewPacker(b.dictionary, pack.Thorough)
	b.batches = nil
	for blocks := range slices.Chunk(b.blocks, size) {
		if b.dictionary == nil {
			b.batches = append(b.batches, sent{blocks: blocks})
		} else {
			b.batches = append(b.batches, sent{frames: packer.Pack(blocks)})
		}
	}
}

func (b *bench) receive(batch sent, room *[]byte) (blocks []claim.Block, o store.IngestOptions) {
	blocks, *room = slices.Grow(batch.blocks, 24*len(batch.frames)), (*room)[:0]
	for _, f := range batch.frames {
		f, _ = pack.UnpackIn(f.Bytes, b.dictionary, room) // the count of claims would show a failure
		blocks, o.Frames = append(blocks, f.Blocks...), append(o.Frames, f)
	}
	return blocks, o
}

// rest waits until the log has stopped shrinking.
func rest(s *store.Store) error {
	for last := int64(0); last != s.Stats().LogBytes; time.Sleep(5 * time.Second) {
		last = s.Stats().LogBytes
	}
	return nil
}
