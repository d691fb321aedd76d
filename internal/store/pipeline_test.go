package store

import (
	"errors"
	"slices"
	"sync"
	"testing"

	"tallowreach.example/echomem/internal/disk/disktest"
)

func TestAStreamTakesBatchesInOrderBesideOtherWriters(t *testing.T) {
	w := newWorld(t, 11, 6)
	s := w.open(disktest.New())
	claims := w.grow(8 * pieceBlocks)
	var others sync.WaitGroup
	for i := range 20 {
		block := blocksOf(w.observe(i%6, "meanwhile"))
		others.Go(func() { _, _ = s.Ingest(block, IngestOptions{}) })
	}
	stream := s.Stream()
	var tickets []*Ticket
	for blocks := range slices.Chunk(blocksOf(claims...), 3*pieceBlocks) {
		tickets = append(tickets, stream.Submit(blocks, IngestOptions{}), stream.Submit(nil, IngestOptions{}))
	}
	var seqs []uint64
	for _, ticket := range tickets {
		results, err := ticket.Wait()
		must(t, err)
		for _, r := range results {
			if r.Status == Accepted {
				seqs = append(seqs, r.Seq)
			} else if r.Status != Duplicate {
				t.Fatalf("a block whose parents came first got %+v", r)
			}
		}
	}
	others.Wait()
	if !slices.IsSorted(seqs) {
		t.Error("the blocks were not accepted in the order given")
	}
	w.check(s, w.claims)
	w.verify(s)
}

func TestAStreamThatFillsTheDiskFailsOnlyWhatItDidNotTake(t *testing.T) {
	w, fs := newWorld(t, 12, 6), disktest.New()
	s := w.open(fs)
	batches := slices.Collect(slices.Chunk(blocksOf(w.grow(8*pieceBlocks)...), 2*pieceBlocks))
	fs.SetCapacity(fs.Used() + 150<<10)
	stream := s.Stream()
	var tickets []*Ticket
	for _, blocks := range batches {
		tickets = append(tickets, stream.Submit(blocks, IngestOptions{}))
	}
	failed := 0
	for _, ticket := range tickets {
		results, err := ticket.Wait()
		if errors.Is(err, ErrFull) {
			failed++
			continue
		}
		must(t, err)
		for _, r := range results {
			if held, _ := s.Has(r.ID); held != (r.Status != Pending) {
				t.Fatalf("held is %v after %+v", held, r)
			}
		}
	}
	if failed == 0 {
		t.Fatal("the disk did not fill")
	}
	fs.SetCapacity(1 << 40)
	must(t, s.resumeWrites())
	ingest(t, s, w.claims...)
	w.check(s, w.claims)
	w.verify(s)
}
