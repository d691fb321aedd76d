package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/disk/disktest"
)

func TestSalvageGetsPastABadBitOrSectorInAnyOneFile(t *testing.T) {
	t.Parallel()
	w, sound, rng := newWorld(t, 1, 4), disktest.New(), rand.New(rand.NewPCG(1, 1))
	claims := w.loners(60, 200)
	for i := range 100 { // a chain, so that one damaged record has many descendants
		claims = append(claims, w.derive(1, strings.Repeat("x", 100+i), claims[len(claims)-1]))
	}
	claims = append(claims, w.orphans(20)...)
	s := idle(open(t, w.asNode(sound)))
	ingestSingly(t, s, claims...)
	must(t, s.Close())

	salvages := func(t *testing.T, fs disk.FS, mostLost int) {
		o, sent := w.asNode(fs), map[claim.ID]int{}
		o.PendingBytes = 8 << 10 // too little for the chain
		report, err := Salvage(t.Context(), o, func(id claim.ID, _ claim.Block) error { sent[id]++; return nil })
		must(t, err)
		lost := len(slices.DeleteFunc(slices.Clone(claims), func(m *made) bool { return sent[m.id] == 1 }))
		if lost > mostLost {
			t.Errorf("%d claims were not sent once", lost)
		}
		if lost > 0 && len(report.Problems) == 0 {
			t.Error("the report names no damage")
		}
	}
	for _, path := range sound.Files("data") {
		content, err := disk.ReadFile(sound, path)
		must(t, err)
		for range min(2, len(content)) {
			bit := rng.Int64N(8 * int64(len(content)))
			t.Run(fmt.Sprint(path, " bit ", bit), func(t *testing.T) {
				fs := sound.Kill()
				must(t, fs.FlipBit(path, bit))
				salvages(t, fs, 1)
			})
			t.Run(fmt.Sprint(path, " sector at ", bit/8), func(t *testing.T) {
				salvages(t, withBadSector(t, sound.Kill(), path, bit/8), 30) // as many as two pages hold
			})
		}
	}
}
