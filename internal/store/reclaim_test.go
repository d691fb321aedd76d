package store

import (
	"context"
	"slices"
	"strings"
	"testing"

	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/store/tally"
)

func TestTheIndexLevelsOffThoughEveryReclaimIsStoppedInTheLog(t *testing.T) {
	w, fs := newWorld(t, 1, 5), disktest.New()
	s := w.open(fs)
	s.stop() // or it would reclaim unasked
	s.workers.Wait()
	var old []*made
	var sizes []uint64
	for range 9 {
		fresh := w.loners(500, 10)
		for batch := range slices.Chunk(fresh, 100) {
			ingest(t, s, batch...)
			must(t, s.checkpoints.take())
		}
		must(t, drop(s, old))
		untilDrop, stop := context.WithCancel(t.Context())
		fs.SetHook(func(op disktest.Op) error {
			if op.Kind == disktest.Remove && strings.Contains(op.Path, "log/") {
				stop()
			}
			return nil
		})
		if err := s.reclaim(untilDrop); untilDrop.Err() == nil {
			must(t, err)
		}
		fs.SetHook(nil)
		stop()
		must(t, s.Read(func(p tally.Pinned) error {
			sizes = append(sizes, p.Ledger.Head.Claims-p.Ledger.First())
			return nil
		}))
		old = fresh
	}
	if slices.Max(sizes) > 1500 { // those held, and two drops
		t.Errorf("for 500 claims, the columns had %v rows", sizes)
	}
}
