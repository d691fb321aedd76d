package store

import (
	"errors"
	"slices"
	"testing"

	"tallowreach.example/echomem/internal/index"
)

func TestAListOfDroppedClaimsIsMadeAgainFromAnEarlierReleasesIndex(t *testing.T) {
	w := newWorld(t, 1, 4)
	fs, kept := w.halfDropped(t)
	db, err := index.Open(fs, "data/"+indexDir, indexTables, indexColumns)
	must(t, err)
	meta := slices.Clone(db.Meta())
	meta[1]-- // the tally's version
	must(t, errors.Join(db.Freeze(meta)(), db.Close(), flipLastBit(fs, "data/log/dropped"), fs.Remove("data/log/dropped-copy")))
	s := open(t, w.asNode(fs))
	w.holds(s, "those that were kept", true, kept...)
	w.equal("claims, and lost", []any{s.Stats().Claims, s.Lost()}, []any{uint64(len(kept)), false})
	w.verify(s)
}
