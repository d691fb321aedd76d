package marking

import (
	"testing"

	"tallowreach.example/echomem/internal/counting"
)

// judged notes the findings whose claims are counted.
type judged struct {
	*disk
	findings map[uint64]bool
}

func (j judged) CountAtLeast(finding uint64, count int) (bool, error) {
	j.findings[finding] = true
	return j.disk.CountAtLeast(finding, count)
}

func (j judged) Evaluate(finding uint64, fn func(*counting.Evaluation, counting.Facts)) error {
	j.findings[finding] = true
	return j.disk.Evaluate(finding, fn)
}

func (j judged) LinkWitnesses(link uint64) ([]uint64, error) {
	j.findings[link] = true
	return j.disk.LinkWitnesses(link)
}

// Or else voids that come often enough would keep a large store from ever dropping.
func TestNewRecordsCostNothingForFindingsThatStayWhole(t *testing.T) {
	again := 0
	for seed := range *seeds / 2 {
		l := &boundedLab{lab: newLab(t, seed)}
		l.links = true
		for range 400 {
			l.step()
		}
		old := l.seqsBefore(l.clockLeaving(50))
		m, err := Start(t.Context(), l.disk, old, old.Clone(), Rules{KeepCount: 2}, Far{})
		if err != nil {
			t.Fatal(err)
		}
		m.Reconsider()
		claims, doomed := judged{l.disk, map[uint64]bool{}}, m.Doomed.Clone()
		if err := m.Follow(t.Context(), claims); err != nil {
			t.Fatal(err)
		}
		again += len(claims.findings)
		for seq := range doomed.From(0) {
			delete(claims.findings, l.numbers[l.log[seq].finding])
		}
		if len(claims.findings) > 0 {
			t.Fatalf("seed %d: it judged %d findings again that had nothing to lose", seed, len(claims.findings))
		}
	}
	if again == 0 {
		t.Error("no finding was judged again")
	}
}
