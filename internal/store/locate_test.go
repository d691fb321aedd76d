package store

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
)

// Prefixes that lie close are found by reading on, and scattered ones by seeking.
func TestLocateFindsExactlyTheClaimsWithItsPrefixes(t *testing.T) {
	w := newWorld(t, 1, 4)
	s := w.open(disktest.New())
	for i := range 1500 {
		w.make(w.enrolments[0], claim.Claim{Kind: claim.Observe, Subject: fmt.Sprint(i), Verdict: "v", At: 1 + w.rng.Uint64N(500)})
	}
	held := ingest(t, s, w.claims[:1000]...)
	for _, oneIn := range []int{1, 2, 10, 64, 200, 2000} {
		var prefixes []Prefix
		want := []uint64{}
		for i, m := range w.claims {
			if w.rng.IntN(oneIn) != 0 {
				continue
			}
			prefixes = append(prefixes, Prefix(m.id[:]))
			if i < len(held) {
				want = append(want, held[i].Seq)
			}
		}
		slices.SortFunc(prefixes, func(a, b Prefix) int { return bytes.Compare(a[:], b[:]) })
		slices.Sort(want)
		got, err := s.Locate(prefixes, len(w.claims))
		must(t, err)
		w.equal("positions", got, want)
		few, err := s.Locate(prefixes, 3)
		must(t, err)
		w.equal("how many, within a limit", len(few), min(3, len(want)))
	}
}
