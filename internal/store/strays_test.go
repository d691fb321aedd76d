package store

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"tallowreach.example/echomem/internal/disk"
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

func TestAnErrorThatPassesAfterADropMakesNoDroppedClaimPending(t *testing.T) {
	for _, restarts := range []bool{true, false} {
		w, fs := newWorld(t, 1, 4), disktest.New()
		s, parent := idle(w.mustOpenNode(fs, true)), w.observe(0, "parent")
		for _, subject := range numbered("derived", 60) {
			ingest(t, s, w.derive(1, subject, parent))
		}
		expired, young := slices.Clone(w.claims), w.loners(2, 10)
		ingest(t, s, parent, young[0], young[1], w.relay(1, w.observe(0, "absent")))
		must(t, errors.Join(s.tendPool(t.Context()), s.Close()))
		path := fileOf(fs, pendingDir, 0)
		content, err := disk.ReadFile(fs, path)
		must(t, err)
		openOn := func(fs disk.FS) *Store {
			o := w.asNode(fs)
			o.HasPeers = func() bool { return true }
			o.Opened = func(s *Store) { s.SetLapsed(func(clock uint64) bool { return clock < young[0].id.Clock() }) }
			return open(t, o)
		}
		spoilt := withBadSector(t, fs, path, 5000)
		s = openOn(spoilt)
		must(t, drop(s, expired))
		if restarts {
			must(t, s.Close())
			s = openOn(fs)
		} else {
			file, err := spoilt.OpenFile(path, false)
			must(t, err)
			_, err = file.WriteAt(content, 0) // which ends the error
			must(t, errors.Join(err, file.Close()))
		}
		must(t, errors.Join(drop(s, young[:1]), s.Close()))
		w.equal("pending", openOn(fs).Waiting(), 1)
	}
}
