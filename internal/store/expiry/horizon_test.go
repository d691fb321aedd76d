package expiry

import (
	"testing"
	"time"

	"tallowreach.example/echomem/internal/identity"
)

func TestANodeWaitsForATenthOrAPeer(t *testing.T) {
	policy := identity.Retention{Claims: 900, Step: time.Second}
	count := func(before uint64) uint64 { return before / second } // one claim a second
	peer := func(p identity.Retention, horizon uint64) []Collection {
		return []Collection{{Policy: p, Horizon: horizon * second}}
	}
	for _, c := range []struct {
		what                string
		last, allowed, want uint64
		peers               []Collection
	}{
		{"the first", 0, 5, 5, nil},
		{"under a tenth", 5, 104, 5, nil},
		{"a tenth", 5, 105, 105, nil},
		{"a peer has gone further", 5, 60, 50, peer(policy, 50)},
		{"a newcomer", 0, 60, 50, peer(policy, 50)},
		{"a peer has gone too far", 5, 60, 5, peer(policy, 70)},
		{"a peer under another policy", 5, 60, 5, peer(identity.Retention{Claims: 1}, 50)},
	} {
		if got := Next(policy, c.last*second, c.allowed*second, 1000, c.peers, count) / second; got != c.want {
			t.Errorf("%s: got %d, want %d", c.what, got, c.want)
		}
	}
}
