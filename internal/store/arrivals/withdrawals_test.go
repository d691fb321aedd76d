package arrivals

import (
	"testing"

	"tallowreach.example/echomem/internal/blocklog"
)

func TestThinningKeepsWhereAWithdrawalCame(t *testing.T) {
	var spans []span
	for i, end := range []blocklog.Position{1, 2, 3, 3, 4, 5} {
		spans = append(spans, span{entry: entry{Point: Point{End: end, Withdrawals: uint64(i / 3)}}})
	}
	line := Timeline{spans: thinned(spans, 1e12)}
	if p, known := line.NextWithdrawal(0); !known || p.End != 3 || len(line.spans) != 3 {
		t.Errorf("%d spans place it at %d (known: %v)", len(line.spans), p.End, known)
	}
}
