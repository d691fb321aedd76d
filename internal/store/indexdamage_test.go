package store

import (
	"bytes"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"tallowreach.example/echomem/internal/disk/disktest"
)

func TestABadPageInEveryFileOfTheIndexCostsNoRebuild(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		const page = 4096
		w, fs := newWorld(t, seed, 10), disktest.New()
		s := w.open(fs)
		for batch := range slices.Chunk(w.grow(300), 20) {
			ingest(t, s, batch...)
		}
		must(t, s.Close())
		for _, path := range fs.Files("data/" + indexDir) {
			file, err := fs.OpenFile(path, false)
			must(t, err)
			size, err := file.Size()
			must(t, err)
			at := w.rng.Int64N(size) / page * page
			_, err = file.WriteAt(make([]byte, min(page, size-at)), at)
			must(t, errors.Join(err, file.Close()))
		}
		o, said := w.options(fs), new(bytes.Buffer)
		o.Log = slog.New(slog.NewTextHandler(said, nil))
		s = open(t, o)
		ingest(t, s, w.grow(50)...)
		w.check(s, w.claims)
		must(t, errors.Join(s.scrubPass(t.Context(), 0), s.Close()))
		w.equal("it says that it mends, and not that it rebuilds: "+said.String(),
			[]bool{strings.Contains(said.String(), "mended the index"), strings.Contains(said.String(), "rebuilt")}, []bool{true, false})
		report, err := Verify(t.Context(), w.options(fs), nil)
		w.equal("what is left for Verify", []any{len(report.Problems), err}, []any{0, nil})
	})
}
