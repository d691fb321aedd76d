package store

import (
	"testing"

	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/store/ledger"
)

// A bound that was worked out from another moment says nothing of the index, which must not be rebuilt for it.
func TestAWalkPastTheHeadIsNoDamage(t *testing.T) {
	w := newWorld(t, 1, 4)
	s := w.open(disktest.New())
	ingest(t, s, w.loners(142, 10)...)
	err := s.readLedger(func(r ledger.Reader) error {
		return r.Each(0, admitBlocks, func(blocklog.Record) error { return nil })
	})
	must(t, s.Err())
	w.equal("the walk's error", err, ErrNoSuchPosition)
}
