package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/manifest"
	"tallowreach.example/echomem/internal/store/pool"
)

func removeIndexOf(t *testing.T, fs disk.FS) { must(t, disk.RemoveAll(fs, "data/"+indexDir)) }

// idle stops a store's workers, so that it reclaims, packs and flushes only when it is told to.
func idle(s *Store) *Store {
	s.stop()
	s.workers.Wait()
	return s
}

func ingestSingly(t *testing.T, s *Store, claims ...*made) {
	for _, m := range claims {
		ingest(t, s, m)
	}
}

// signatureIn finds a claim's signature among a folder's files.
func signatureIn(t *testing.T, fs *disktest.FS, dir string, m *made) (path string, offset int64) {
	for _, path := range fs.Files("data/" + dir) {
		content, err := disk.ReadFile(fs, path)
		must(t, err)
		if i := bytes.Index(content, m.block.Signature[:]); i >= 0 && path[len(path)-4:] == ".log" {
			return path, int64(i)
		}
	}
	t.Fatal("no file has the claim")
	return "", 0
}

func spoil(t *testing.T, fs *disktest.FS, dir string, m *made) {
	path, offset := signatureIn(t, fs, dir, m)
	must(t, fs.FlipBit(path, 8*offset))
}

// packedLoners returns the disk of a store whose log is in frames of dozens of claims, and has no index. It has dropped one claim in ten, or none.
func (w *world) packedLoners(t *testing.T, drops bool) (fs *disktest.FS, kept []*made) {
	fs = disktest.New()
	o := w.asNode(fs)
	o.segmentSize = 0
	s := idle(open(t, o))
	var doomed []*made
	for i := range 2500 {
		m := w.make(w.enrolments[0], claim.Claim{Kind: claim.Observe, Subject: fmt.Sprint("host ", i), Body: "The scanner got a shell."})
		if drops && i%10 == 0 {
			doomed = append(doomed, m)
		} else {
			kept = append(kept, m)
		}
	}
	ingest(t, s, w.claims...)
	packed, err := s.log.Pack(t.Context(), blocklog.Pace{Idle: true, Workers: func() int { return 1 }, Widen: func() {}})
	w.equal("packed", []any{packed, err}, []any{true, nil})
	must(t, errors.Join(drop(s, doomed), s.Close()))
	removeIndexOf(t, fs)
	return fs, kept
}

func TestDamageToAFrameCostsOnlyTheClaimsThatItTouches(t *testing.T) {
	t.Parallel()
	for _, drops := range []bool{false, true} {
		w := newWorld(t, 1, 4)
		sound, kept := w.packedLoners(t, drops)
		wantAfter := func(path string, bits []int64, want []*made) {
			fs := sound.Kill()
			for _, bit := range bits {
				must(t, fs.FlipBit(path, bit))
			}
			s := open(t, w.asNode(fs))
			settle(t, s)
			held, err := s.Held(idsOfMade(want))
			w.equal(fmt.Sprint("held, after flips at ", bits), []any{s.Stats().Claims, slices.Contains(held, 0), err}, []any{uint64(len(want)), false, nil})
			must(t, s.Close())
		}
		const victim = 700
		path, at := signatureIn(t, sound, logDir, kept[victim])
		// These are in a frame's checksum, position, length and dictionary, and in a code, a signature and the next size.
		for _, offset := range []int64{20, 25, 36, 45, at - 3, at, at + 64} {
			wantAfter(path, []int64{8*offset + 1}, kept)
		}
		wantAfter(path, []int64{8 * at, 8*at + 9, 8*at + 99}, slices.Delete(slices.Clone(kept), victim, victim+1))
		if !drops {
			wantAfter(path, []int64{8 * 25, 8 * 37, 8 * 42, 8 * 45}, kept)
		}
	}
}

func TestAFileThatIsCutShortKeepsTheWholeClaimsOfItsLastFrame(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 4)
	sound, kept := w.packedLoners(t, false)
	path, at := signatureIn(t, sound, logDir, kept[700])
	content, err := disk.ReadFile(sound, path)
	must(t, errors.Join(err, disk.WriteAtomic(sound, path, content[:at])))
	for _, isLast := range []bool{false, true} {
		fs := sound.Kill()
		if isLast {
			must(t, fs.Remove("data/log/00000002.log"))
		}
		s := open(t, w.asNode(fs))
		settle(t, s)
		w.equal("held, and lost", []any{s.Stats().Claims, s.Lost()}, []any{uint64(700), true})
	}
}

func idsOfMade(claims []*made) (ids []claim.ID) {
	for _, m := range claims {
		ids = append(ids, m.id)
	}
	return ids
}

func (w *world) orphans(n int) (claims []*made) {
	parent := w.observe(0, "never sent")
	for _, subject := range numbered("waiting", n) {
		claims = append(claims, w.derive(1, subject, parent))
	}
	return claims
}

func TestDamageAtTheEndOfAnyFileOfThePoolIsALoss(t *testing.T) {
	w, sound := newWorld(t, 1, 4), disktest.New()
	s := open(t, w.asNode(sound))
	ingestSingly(t, s, w.orphans(120)...)
	trust(t, s)
	must(t, s.Close())
	zero := func(fs *disktest.FS, path string) error {
		return disk.WriteAtomic(fs, path, make([]byte, sizeOfFile(t, fs, path)))
	}
	for _, path := range sound.Files("data/" + pendingDir) {
		for _, harm := range []func(*disktest.FS, string) error{flipLastBit, zero} {
			fs := sound.Kill()
			must(t, harm(fs, path))
			report, err := Verify(t.Context(), w.asNode(fs), nil)
			s := open(t, w.asNode(fs))
			w.equal("sound, lost and trusted, for "+path, []any{len(report.Problems) == 0, err, s.atOpen.PoolLost, trusted(s)}, []any{false, nil, true, false})
		}
	}
}

// The power fails before the manifest has heard of the last flush.
func TestDamageToWhatWasFlushedJustBeforeAPowerCutIsALoss(t *testing.T) {
	for _, plain := range []bool{false, true} {
		w, sound := newWorld(t, 1, 4), disktest.New()
		options := func(fs disk.FS) Options {
			o := w.asNode(fs)
			o.KeepPlain = func() bool { return plain }
			return o
		}
		s := idle(open(t, options(sound)))
		ingest(t, s, w.loners(3, 50)...)
		trust(t, s)
		last := map[string][]*made{logDir: w.loners(2, 50), pendingDir: w.orphans(2)}
		ingest(t, s, slices.Concat(last[logDir], last[pendingDir])...)
		must(t, errors.Join(s.log.Sync(), s.poolLog.Sync()))
		w.equal("trusted with no damage", trusted(open(t, options(sound.Crash(nil)))), true)
		for dir, claims := range last {
			for _, m := range claims {
				path, signature := signatureIn(t, sound, dir, m)
				for offset := signature - blocklog.RecordOverhead; offset <= signature; offset++ {
					fs := sound.Crash(nil)
					must(t, fs.FlipBit(path, 8*offset+2))
					s := open(t, options(fs))
					w.equal(fmt.Sprint("trusted and lost, for ", path, " at ", offset), []bool{trusted(s), s.Lost()}, []bool{false, dir == logDir})
					must(t, s.Close())
				}
			}
		}
	}
}

func TestAClaimThatVanishesInThePowerCutAfterItsFlushIsALoss(t *testing.T) {
	w, fs := newWorld(t, 1, 4), disktest.New()
	s := idle(open(t, w.asNode(fs)))
	ingest(t, s, w.loners(3, 50)...)
	trust(t, s)
	path := fileOf(fs, logDir, 1)
	before, err := disk.ReadFile(fs, path)
	ingest(t, s, w.loners(1, 50)...)
	must(t, errors.Join(err, s.Sync()))
	fs = fs.Crash(nil)
	must(t, disk.WriteAtomic(fs, path, before))
	s = open(t, w.asNode(fs))
	w.equal("trusted and lost", []bool{trusted(s), s.Lost()}, []bool{false, true})
}

// After SyncShared the log's last claim vanishes. Only a note that a power cut may take, and has, lets that pass unseen.
func TestASharedFlushLeavesTheNoteOnlyWhereItMay(t *testing.T) {
	powerCut := func(fs *disktest.FS) *disktest.FS { return fs.Crash(nil) }
	for name, c := range map[string]struct {
		mayLag, pending, later bool
		end                    func(*disktest.FS) *disktest.FS
		flushes                int
		seen                   bool
	}{
		"a power cut":       {mayLag: true, end: powerCut, flushes: 1},
		"a kill":            {mayLag: true, end: (*disktest.FS).Kill, flushes: 1, seen: true},
		"a later power cut": {mayLag: true, later: true, end: powerCut, flushes: 2, seen: true},
		"a pending claim":   {mayLag: true, pending: true, end: powerCut, flushes: 3, seen: true},
		"no lag":            {end: powerCut, flushes: 2, seen: true},
	} {
		w, fs := newWorld(t, 1, 4), disktest.New()
		o := w.asNode(fs)
		o.NoteMayLag = func() bool { return c.mayLag }
		s := idle(open(t, o))
		ingest(t, s, slices.Concat(w.loners(3, 50), w.orphans(1))...)
		trust(t, s)
		path := fileOf(fs, logDir, 1)
		before, err := disk.ReadFile(fs, path)
		ingest(t, s, w.loners(1, 50)...)
		if c.pending {
			ingest(t, s, w.derive(1, "waiting too", w.observe(0, "not sent either")))
		}
		flushes := 0
		fs.SetHook(func(op disktest.Op) error {
			if op.Kind == disktest.Sync {
				flushes++
			}
			return nil
		})
		must(t, errors.Join(err, s.SyncShared()))
		if c.later {
			must(t, s.flushNotes())
		}
		w.equal("flushes, for "+name, flushes, c.flushes)
		whole := open(t, w.asNode(c.end(fs)))
		w.equal("held and trusted, after "+name, []any{whole.Stats().Claims, trusted(whole)}, []any{uint64(4), true})
		fs = c.end(fs)
		must(t, disk.WriteAtomic(fs, path, before))
		w.equal("lost, after "+name, open(t, w.asNode(fs)).Lost(), c.seen)
	}
}

func TestTheNoteOfASharedFlushIsFlushedUnasked(t *testing.T) {
	t.Parallel()
	w, fs := newWorld(t, 1, 4), disktest.New()
	o := w.asNode(fs)
	o.NoteMayLag = func() bool { return true }
	s := open(t, o)
	ingest(t, s, w.loners(3, 50)...)
	must(t, s.SyncShared())
	eventually(t, func() bool {
		m, err := manifest.Open(fs.Crash(nil), o.Dir, o.Manifest)
		must(t, err)
		return m.Found().Outer.Flushed.Log.Claims == 3
	})
}

func TestDamageAtTheEndOfALogThatNoManifestCountsIsALoss(t *testing.T) {
	w, fs := newWorld(t, 1, 4), disktest.New()
	s, claims := w.open(fs), w.loners(3, 50)
	ingest(t, s, claims...)
	must(t, s.Close())
	spoil(t, fs, logDir, claims[2])
	removeIndexOf(t, fs)
	w.equal("lost", open(t, w.asNode(fs)).Lost(), true)
}

func TestAnAncestorThatTheListHadNoRoomForBringsBackItsDescendants(t *testing.T) {
	t.Parallel()
	w, fs := newWorld(t, 1, 4), disktest.New()
	s, roots := open(t, w.asNode(fs)), w.loners(mostStranded+1, 1)
	ingest(t, s, roots...)
	s.log.Seal()
	theirs := fs.Files("data/" + logDir)
	for _, root := range roots {
		ingest(t, s, w.relay(1, root))
	}
	must(t, s.Close())
	for _, path := range theirs {
		must(t, fs.Remove(path))
	}
	s = open(t, w.asNode(fs))
	_, err := s.PurgePending("")
	must(t, errors.Join(err, s.TakeLeftOut(t.Context(), w.now())))
	ingest(t, s, roots[0])
	s.ExpireStranded(t.Context())
	w.equal("looked for", s.LeftOut() > 0, true)
	must(t, s.TakeLeftOut(t.Context(), w.now()))
	w.equal("held", s.Stats().Claims, uint64(2))
}

func TestWhatTheLastCutKeptDoesNotExpireOnItsWayBackThroughThePool(t *testing.T) {
	w := newWorld(t, 1, 4)
	fs, kept := w.packedLoners(t, false)
	s := open(t, w.asNode(fs))
	ingest(t, s, w.derive(1, "a conclusion", kept[700]))
	must(t, s.Close())
	removeIndexOf(t, fs)
	spoil(t, fs, logDir, kept[700])
	o := w.asNode(fs)
	o.Opened = func(s *Store) { s.SetExpired(func(*pool.Waiting, []uint64, uint64) bool { return true }) }
	s = open(t, o)
	settle(t, s)
	w.equal("held", s.Stats().Claims, uint64(len(kept)+1))
}
