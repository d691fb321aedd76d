package store

import (
	"errors"
	"strings"
	"testing"

	"tallowreach.example/echomem/internal/disk/disktest"
)

// withStraysOfADrop returns a store that has dropped its last 21 claims as earlier releases did, leaving their first records.
func (w *world) withStraysOfADrop(t *testing.T) *disktest.FS {
	fs, root := w.damagedRoot(w.asNode)
	s := idle(open(t, w.asNode(fs)))
	ingest(t, s, root)
	must(t, s.tendPool(w.t.Context()))
	setLost(t, s, false)
	s.strays.spans = nil
	must(t, errors.Join(drop(s, w.claims[30:]), s.Close()))
	removeIndexOf(t, fs)
	return fs
}

func (w *world) pastTheHorizon(fs *disktest.FS) Options {
	o := w.asNode(fs)
	o.Opened = func(s *Store) { s.SetLapsed(func(uint64) bool { return true }) }
	return o
}

func TestARebuildBringsBackNoStrayOfADroppedClaim(t *testing.T) {
	w := newWorld(t, 1, 4)
	fs := w.withStraysOfADrop(t)
	for _, rebuild := range []bool{false, true, false} {
		s := open(t, w.pastTheHorizon(fs))
		w.keepsItsDrop(s, w.claims[:30])
		must(t, s.Close())
		if rebuild {
			removeIndexOf(t, fs)
		}
	}
}

func TestAfterNewDamageNoStrayPassesForDropped(t *testing.T) {
	w := newWorld(t, 1, 4)
	fs := w.withStraysOfADrop(t)
	for path, content := range contents(t, fs) {
		if at := strings.LastIndex(content, string(blocksOf(w.claims[0])[0].Payload)); at >= 0 {
			must(t, fs.FlipBit(path, 8*int64(at+20)))
		}
	}
	s := open(t, w.pastTheHorizon(fs))
	w.equal("lost", s.Lost(), true)
	ingest(t, s, w.claims[0])
	settle(t, s)
	w.holds(s, "the root's descendants", true, w.claims[:30]...)
}
