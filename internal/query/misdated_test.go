package query

import (
	"slices"
	"testing"

	"tallowreach.example/echomem/internal/identity"
)

func TestFurtherVoidsBridgeOnlyTheGapsThatTheyMust(t *testing.T) {
	const second, day = 1_000_000, 86_400_000_000
	dates := []uint64{1, 2, second}
	want := []identity.Void{{Since: 1, Until: 2}, {Since: second, Until: second}}
	if got := joinDates(dates, make([]bool, len(dates))); !slices.Equal(got, want) {
		t.Errorf("a few dates gave %v", got)
	}
	for i := range uint64(mostMisdatedSpans) {
		dates = append(dates, day+i*second)
	}
	want = []identity.Void{{Since: 1, Until: second}, {Since: day, Until: slices.Max(dates)}}
	if got := joinDates(dates, make([]bool, len(dates))); !slices.Equal(got, want) {
		t.Errorf("too many gave %v", got)
	}
}
