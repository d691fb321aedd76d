package store

import (
	"testing"
	"time"

	"tallowreach.example/echomem/internal/disk/disktest"
)

func TestADropThatTakesNothingKeepsNothingForAnUndo(t *testing.T) {
	w := newWorld(t, 1, 5)
	s := w.open(disktest.New())
	ingest(t, s, w.loners(50, 10)...)
	must(t, DropOnly(t.Context(), s, sweepTo(w.now(), 3)))
	must(t, s.Reclaim(t.Context()))
	must(t, s.AllowUndo(time.Hour))
	must(t, DropOnly(t.Context(), s, sweepTo(0, 3)))
	w.equal("after an empty drop", s.KeepsDropped(), false)
	ingest(t, s, w.loners(50, 10)...)
	must(t, DropOnly(t.Context(), s, sweepTo(w.now(), 3)))
	w.equal("after one that took claims", s.KeepsDropped(), true)
}
