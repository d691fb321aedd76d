package store

import (
	"tallowreach.example/echomem/internal/store/arrivals"
	"tallowreach.example/echomem/internal/store/pool"
	"tallowreach.example/echomem/internal/store/tally"
)

// Signers knows the lab's records.
type Signers = tally.Signers

// Parts returns what queries read beside a pinned snapshot.
func (s *Store) Parts() (*pool.Pool, Signers, *tally.Meter, *arrivals.Timeline) {
	return s.pool, s.options.Signers, &s.writer.tally.Meter, s.Arrivals
}

// DropObserver must see the snapshots just before and after each drop.
type DropObserver interface {
	// ShowDrop calls publish once, which shows readers the drop and nothing else.
	ShowDrop(publish func())
}

// OnDrop sets the one observer of drops.
func (s *Store) OnDrop(o DropObserver) { s.dropObserver.Store(&o) }

func (s compactHost) ShowDrop() {
	if o := s.dropObserver.Load(); o != nil {
		(*o).ShowDrop(s.writer.publish)
	} else {
		s.writer.publish()
	}
}
