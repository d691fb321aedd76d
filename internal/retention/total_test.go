package retention

import (
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
)

// settle makes cuts until none is due.
func (l *loneStore) settle() {
	for cut := l.propose(); cut != l.Cut(); cut = l.propose() {
		l.do(cut, Mark, Drop, Settle)
	}
}

func TestClaimsThatACutDropsTakeNoRoomInTheTotal(t *testing.T) {
	l := newLoneStore(t)
	l.latest.Total = 10
	l.ingest(99*time.Hour, l.ingest(100 * time.Hour)[0].ID) // which the policy keeps, if there is room
	for i := range time.Duration(30) {
		l.ingest((2 + i) * time.Hour)
	}
	if l.settle(); l.store.Stats().Claims != 3 {
		t.Errorf("%d claims stay, at the cut %+v", l.store.Stats().Claims, l.Cut())
	}
}

// Young relays keep the oldest claims, so the far horizon must pass those, in many rounds, before it makes any room.
func TestAForecastHasAllThatLaterRoundsDrop(t *testing.T) {
	for _, total := range []uint64{45, 58} {
		l := newLoneStore(t)
		l.latest.Claims, l.latest.Total, l.latest.KeepCount = 20, total, 1
		for i := range time.Duration(20) {
			l.ingest((100 + i) * time.Hour)
			l.sign((2+i)*time.Hour, claim.Claim{Kind: claim.Relay, Parents: []claim.ID{l.ingest((120 + i) * time.Hour)[0].ID}})
		}
		f, err := l.Forecast(t.Context(), l.latest.Retention, WholeLevel, uint64(time.Now().UnixMicro()), func(float64) {})
		l.must(err)
		if l.settle(); l.store.Stats().Claims != total || f.Kept > total || total == 45 && f.Kept != total {
			t.Errorf("under a total of %d, the forecast keeps %d claims, and %d stay", total, f.Kept, l.store.Stats().Claims)
		}
	}
}

func TestATotalsRoundsGoOnAfterARestart(t *testing.T) {
	l := newLoneStore(t)
	l.latest.Total, l.latest.KeepCount = 10, 1
	for i := range time.Duration(30) {
		l.ingest((2 + i) * time.Hour)
	}
	l.do(l.propose(), Mark, Drop, Settle)
	l.restart()
	if l.settle(); l.store.Stats().Claims != 10 {
		t.Errorf("%d claims stay, at the cut %+v", l.store.Stats().Claims, l.Cut())
	}
}
