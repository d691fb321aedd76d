package store

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/disk/disktest"
)

func TestLargeBatchesSideBySide(t *testing.T) {
	w := newWorld(t, 3, 20)
	s := w.open(disktest.New())
	ingest(t, s, w.grow(300)...)
	claims := w.grow(2 * pieceBlocks)
	var senders sync.WaitGroup
	for range 3 {
		order := w.deliveries(claims)
		senders.Go(func() {
			if _, err := s.Ingest(blocksOf(order...), IngestOptions{}); err != nil {
				t.Error(err)
			}
		})
	}
	senders.Wait()
	w.check(s, w.claims)
	w.verify(s)
}

func TestRebuildCanBeAbortedAndResumed(t *testing.T) {
	w, fs := newWorld(t, 4, 3), disktest.New()
	s := w.open(fs)
	for i := range 40 {
		large := claim.Claim{Kind: claim.Observe, Subject: fmt.Sprint(i), Body: strings.Repeat("x", admitBytes/20)}
		ingest(t, s, w.make(w.enrolments[0], large))
		ingest(t, s, w.grow(5)...)
	}
	must(t, errors.Join(s.Close(), disk.RemoveAll(fs, "data/index")))
	o, abort := w.options(fs), make(chan struct{})
	o.Abort = abort
	close(abort)
	if _, err := Open(o); !errors.Is(err, errAborted) {
		t.Fatalf("Open gave %v", err)
	}
	w.check(w.open(fs), w.claims)
}

func TestCheckingAheadChangesNothingAndSparesNoCheck(t *testing.T) {
	w := newWorld(t, 5, 3)
	s := w.open(disktest.New())
	early, late, forged := w.observe(0, "early"), w.observe(0, "late"), w.observe(1, "forged")
	blocks := blocksOf(early, late, forged)
	blocks[2].Signature = early.block.Signature
	checked, _ := s.Verify(blocks)
	if held := s.Stats().Claims; held != 0 {
		t.Fatalf("Check accepted %d claims", held)
	}
	ingest(t, s, early)
	results, err := s.Ingest(blocks, IngestOptions{Checked: checked})
	must(t, err)
	if results[0].Status != Duplicate || results[1].Status != Accepted || !errors.Is(results[2].Err, ErrBadSignature) {
		t.Errorf("Ingest gave %+v", results)
	}
}
