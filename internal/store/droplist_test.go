package store

import (
	"errors"
	"slices"
	"testing"

	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/index"
	"tallowreach.example/echomem/internal/manifest"
)

// outdateIndex makes it an earlier release's.
func outdateIndex(t *testing.T, fs *disktest.FS) {
	db, err := index.Open(fs, "data/"+indexDir, indexTables, indexColumns)
	must(t, err)
	meta := slices.Clone(db.Meta())
	meta[1]-- // the tally's version
	must(t, errors.Join(db.Freeze(meta)(), db.Close()))
}

// That release gave the log no tally, and the power took the manifest's note of the drop.
func TestAnEarlierReleasesLastDropIsNoLossAfterAPowerCut(t *testing.T) {
	w := newWorld(t, 1, 4)
	fs, kept := w.halfDropped(t)
	s := idle(open(t, w.asNode(fs)))
	_, err := s.log.Propose(func(func(blocklog.Span)) error { return nil }, s.Note(), 0)
	must(t, s.manifest.Note(func(f *manifest.Flushed) { f.Log.Dropped = 0 }))
	must(t, s.manifest.Flush())
	must(t, errors.Join(err, s.log.Adopt()))
	fs = fs.Crash(nil)
	outdateIndex(t, fs)
	w.keepsItsDrop(open(t, w.asNode(fs)), kept)
}

func TestAListOfDroppedClaimsIsMadeAgainFromAnEarlierReleasesIndex(t *testing.T) {
	w := newWorld(t, 1, 4)
	fs, kept := w.halfDropped(t)
	outdateIndex(t, fs)
	must(t, errors.Join(flipLastBit(fs, "data/log/dropped"), fs.Remove("data/log/dropped-copy")))
	s := open(t, w.asNode(fs))
	w.holds(s, "those that were kept", true, kept...)
	w.equal("claims, and lost", []any{s.Stats().Claims, s.Lost()}, []any{uint64(len(kept)), false})
	w.verify(s)
}
