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
		report, err := Salvage(t.Context(), o, FarHorizon{}, func(id claim.ID, _ claim.Block) error { sent[id]++; return nil })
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

// The lab may have resolved any of these since, and dropped the resolve with the rest.
func TestSalvageLeavesOutTheFindingsThatTheFarHorizonHasPassed(t *testing.T) {
	w, fs := newWorld(t, 1, 4), disktest.New()
	fixed, absent := w.observe(0, "fixed"), w.observe(0, "absent")
	lapsed := []*made{fixed, w.observe(1, "fixed"), w.relay(2, fixed), w.derive(0, "concluded", fixed)}
	w.observe(0, "live")
	w.retract(0, w.observe(0, "retracted"))
	w.resolve(1, w.observe(1, "beneath"))
	between, awaited := w.derive(0, "between", w.observe(0, "beneath")), w.observe(0, "awaited")
	w.link(0, "one", "another")
	seenAgain := w.observe(0, "seen again in the lab").Finding()
	mayHold := func(id claim.FindingID) bool { return id == seenAgain }
	far := w.now()
	w.observe(1, "live")
	w.derive(0, "young", between)
	w.derive(0, "pending", awaited, absent)
	held := slices.DeleteFunc(slices.Clone(w.claims), func(m *made) bool { return m == absent })
	s := open(t, w.asNode(fs))
	ingest(t, s, held...)
	must(t, s.Close())
	sent := map[claim.ID]bool{}
	report, err := Salvage(t.Context(), w.asNode(fs), FarHorizon{far, mayHold}, func(id claim.ID, _ claim.Block) error { sent[id] = true; return nil })
	w.equal("how many were left out", []any{report.Lapsed, err}, []any{uint64(len(lapsed)), nil})
	for _, m := range held {
		w.equal("whether a claim about "+m.Subject+" was sent", sent[m.id], !slices.Contains(lapsed, m))
	}
}
