package store

import (
	"slices"
	"testing"

	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/store/tally"
)

func TestOldestIsTheLowestClockBeneathAClaim(t *testing.T) {
	w := newWorld(t, 1, 10)
	s := w.open(disktest.New())
	for batch := range slices.Chunk(w.grow(800), 20) {
		ingest(t, s, batch...)
	}
	want := map[*made]uint64{}
	must(t, s.Read(func(p tally.Pinned) error {
		ix := tally.Read(p)
		for _, m := range w.claims {
			want[m] = m.id.Clock()
			for _, parent := range m.parents {
				want[m] = min(want[m], want[parent])
			}
			r, err := ix.Row(seqOf(t, p, m))
			must(t, err)
			got, err := ix.Oldest(&r)
			w.equal("the oldest clock", []any{got, err}, []any{want[m], nil})
		}
		return nil
	}))
}

// After a drop, a finding's set rests on a copy that no claim refers to.
func TestAThinnedFindingKeepsWhatItsSetRestsOn(t *testing.T) {
	w := newWorld(t, 1, 40)
	s := w.open(disktest.New())
	var hot []*made
	for by := range 40 {
		hot = append(hot, w.observe(by, "hot"))
	}
	ingest(t, s, hot[:38]...)
	must(t, drop(s, hot[:1]))
	loners := w.loners(1500, 10)
	for batch := range slices.Chunk(slices.Concat(hot[38:39], loners), 50) {
		ingest(t, s, batch...)
		must(t, s.checkpoints.take())
	}
	must(t, drop(s, loners))
	must(t, s.Reclaim(t.Context()))
	ingest(t, s, hot[39])
	findings, _, err := s.Findings(t.Context(), FindingQuery{MinCount: 39})
	w.equal("findings with all the witnesses that stay", []any{len(findings), err}, []any{1, nil})
}
