package store

import (
	"path/filepath"
	"testing"

	"tallowreach.example/echomem/internal/disk/disktest"
)

func TestAStoreThatWasCopiedIntoPlaceSurvivesAPowerCut(t *testing.T) {
	w, from, to := newWorld(t, 1, 4), disktest.New(), disktest.New()
	o := Options{FS: from, Dir: "data", Signers: w, segmentSize: 64 << 10}
	s, claims := open(t, o), w.loners(1000, 600)
	ingest(t, s, claims...)
	must(t, s.Close())
	for _, path := range from.Files("data") {
		source, err := from.OpenFile(path, false)
		must(t, err)
		size, err := source.Size()
		must(t, err)
		content := make([]byte, size)
		_, err = source.ReadAt(content, 0)
		must(t, err)
		must(t, to.MkdirAll(filepath.Dir(path)))
		copied, err := to.OpenFile(path, true)
		must(t, err)
		_, err = copied.WriteAt(content, 0)
		must(t, err)
	}
	o.FS = to
	open(t, o)
	o.FS = to.Crash(nil)
	w.holdsExactly(open(t, o), claims)
}
