package store

import (
	"path/filepath"
	"time"

	"tallowreach.example/echomem/internal/store/arrivals"
	"tallowreach.example/echomem/internal/store/ledger"
)

const arrivalsFile = "arrivals"

// FollowLab has the store note when it accepts claims by the lab's time, and tells it when its first fill has ended.
func (s *Store) FollowLab(lab arrivals.Lab) { s.Arrivals.Follow(lab) }

// openedAt returns the lab's time at which the store was opened. This machine's clock may have been slow then.
func (s *Store) openedAt() uint64 {
	return uint64(max(0, s.Arrivals.Now().Add(-time.Since(s.opened)).UnixMicro()))
}

// openArrivals follows the replay, whose claims came earlier. The record is only an aid, so a write of it may fail.
func (s *Store) openArrivals() (err error) {
	passes := func(p arrivals.Point) (same bool) {
		_ = s.readLedger(func(l ledger.Reader) error {
			mark, err := l.MarkBefore(p.End)
			same = err == nil && p.End <= l.End && mark.Stamp == p.Stamp
			return err
		})
		return same
	}
	s.writer.betweenTurns(func(w *writer) {
		w.arrivals, err = arrivals.Open(s.options.FS, filepath.Join(s.options.Dir, arrivalsFile), w.point(), passes)
		s.Arrivals, w.node = w.arrivals, s.options.Node
	})
	if err == nil {
		_ = s.Arrivals.Tend()
	}
	return err
}

func (s *Store) closeArrivals() {
	if s.Arrivals != nil {
		_ = s.Arrivals.Close()
	}
}

func (w *writer) point() arrivals.Point {
	tip, state := w.ledger.Tip(), w.tally.State()
	return arrivals.Point{End: tip.End, Stamp: tip.Head.Stamp, Withdrawals: state.SignerTable.Applied()}
}

// noteArrival comes before readers see a plan. A claim of this node's own that it has not just signed, as after
// a restore or from the pool, was made at some earlier time.
func (w *writer) noteArrival(p *plan) {
	if w.arrivals != nil {
		justSigned := p.batch != nil && p.batch.from == signedHere
		w.arrivals.Note(w.point(), !justSigned && w.tally.AnySignedOn(w.node, p.entries))
	}
}
