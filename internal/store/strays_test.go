package store

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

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

// A rebuild that knows no horizon accepts every sound record, as that of an earlier release does.
func TestTheStartThatFindsAStrayOfADroppedClaimTakesItFromTheLog(t *testing.T) {
	w := newWorld(t, 1, 4)
	fs := w.withStraysOfADrop(t)
	open(t, w.pastTheHorizon(fs))
	fs = fs.Crash(nil)
	removeIndexOf(t, fs)
	w.keepsItsDrop(open(t, w.asNode(fs)), w.claims[:30])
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
		s, parent := idle(open(t, w.asNode(fs))), w.observe(0, "parent")
		for _, subject := range numbered("derived", 60) {
			ingest(t, s, w.derive(1, subject, parent))
		}
		expired, young := slices.Clone(w.claims), w.loners(2, 10)
		ingest(t, s, w.orphans(200)...) // which are young, and so many that the file is not compacted
		ingest(t, s, parent, young[0], young[1])
		must(t, errors.Join(s.tendPool(t.Context()), s.Close()))
		path := fileOf(fs, pendingDir, 0)
		content, err := disk.ReadFile(fs, path)
		must(t, err)
		openOn := func(fs disk.FS) *Store {
			o := w.asNode(fs)
			o.HasPeers = func() bool { return true }
			o.Opened = func(s *Store) {
				s.SetLapsed(func(clock uint64) bool { return clock >= parent.id.Clock() && clock < young[0].id.Clock() })
			}
			return open(t, o)
		}
		spoilt := withBadSector(t, fs, path, 5000)
		s = openOn(spoilt)
		must(t, drop(s, expired))
		if restarts {
			must(t, s.Close())
			s = openOn(fs)
		} else {
			endError(t, spoilt, path, content)
		}
		must(t, errors.Join(drop(s, young[:1]), s.Close()))
		w.equal("pending", openOn(fs).Waiting(), 200)
	}
}

// endError writes a file's former content over its bad sector.
func endError(t *testing.T, spoilt disk.FS, path string, content []byte) {
	file, err := spoilt.OpenFile(path, false)
	must(t, err)
	_, err = file.WriteAt(content, 0)
	must(t, errors.Join(err, file.Close()))
}

// The sector has old claims, which a peer gives again, among young ones that no peer has.
func TestADropOfLaterRecordsGivesUpNoYoungClaimInABadSector(t *testing.T) {
	w, fs := newWorld(t, 1, 4), disktest.New()
	s, old, young := w.mustOpenNode(fs, true), w.loners(20, 200), w.loners(20, 200)
	for i := range old {
		ingestSingly(t, s, old[i], young[i])
	}
	must(t, s.Close())
	removeIndexOf(t, fs)
	path, horizon := fileOf(fs, logDir, 0), young[0].id.Clock()
	content, err := disk.ReadFile(fs, path)
	must(t, err)
	spoilt := withBadSector(t, fs, path, 5000)
	s = w.mustOpenNode(spoilt, true)
	s.SetLapsed(func(clock uint64) bool { return clock >= old[0].id.Clock() && clock < horizon }) // the world's clock is not the store's
	ingest(t, s, old...)
	setLost(t, s, false)
	must(t, drop(s, old[1:]))

	endError(t, spoilt, path, content)
	must(t, errors.Join(s.TakeLeftOut(t.Context(), horizon), drop(s, old[:1])))
	w.keepsItsDrop(s, young)
	must(t, s.Close())
	removeIndexOf(t, fs)
	w.holds(w.mustOpenNode(fs, true), "the old ones, after a rebuild", false, old...)
}

func TestAPoolThatIsFullWhenAnErrorPassesGivesUpNothing(t *testing.T) {
	w, fs := newWorld(t, 1, 4), disktest.New()
	s, claims := w.mustOpenNode(fs, true), w.loners(2, 10)
	ingestSingly(t, s, slices.Concat(claims, w.orphans(60))...)
	must(t, s.Close())
	path := fileOf(fs, pendingDir, 0)
	content, err := disk.ReadFile(fs, path)
	must(t, err)
	o := w.asNode(withBadSector(t, fs, path, 5000))
	o.HasPeers, o.PendingBytes = func() bool { return true }, 1
	s = open(t, o)
	endError(t, o.FS, path, content)
	must(t, errors.Join(drop(s, claims[:1]), s.Close()))
	w.equal("pending", w.mustOpenNode(fs, true).Waiting(), 60)
}

func TestAFileThatIsPutBackGivesItsClaimsAgain(t *testing.T) {
	w, fs := newWorld(t, 1, 4), disktest.New()
	s, claims := w.mustOpenNode(fs, false), w.loners(200, 200)
	ingestSingly(t, s, claims...)
	path := fileOf(fs, logDir, 0.5)
	must(t, errors.Join(s.Close(), fs.Rename(path, path+".away")))
	s = w.mustOpenNode(fs, false)
	w.equal("some are missing", s.Stats().Claims < 200, true)
	must(t, errors.Join(s.Close(), fs.Rename(path+".away", path)))
	s = w.mustOpenNode(fs, false)
	w.equal("some are left out", s.LeftOut() > 0, true)
	must(t, s.TakeLeftOut(t.Context(), 0))
	w.holds(s, "the file's claims", true, claims...)
	must(t, s.Close())
	w.equal("left out at the next start", w.mustOpenNode(fs, false).LeftOut(), uint64(0))
}

// labAhead is a lab whose time is later than this machine's.
type labAhead time.Duration

func (l labAhead) Now() time.Time { return time.Now().Add(time.Duration(l)) }
func (labAhead) InSync() bool     { return true }

func TestASlowClockAtTheStartGivesUpNoUnreadPartOfThePool(t *testing.T) {
	w, fs := newWorld(t, 1, 4), disktest.New()
	s, claims := w.mustOpenNode(fs, true), w.loners(2, 10)
	ingestSingly(t, s, slices.Concat(claims, w.orphans(60))...)
	must(t, s.Close())
	s = w.mustOpenNode(withBadSector(t, fs, fileOf(fs, pendingDir, 0), 5000), true)
	s.FollowLab(labAhead(time.Hour))
	s.SetLapsed(func(clock uint64) bool { return clock < uint64(time.Now().Add(time.Minute).UnixMicro()) })
	must(t, errors.Join(drop(s, claims[:1]), s.Close()))
	w.equal("pending", w.mustOpenNode(fs, true).Waiting(), 60)
}
