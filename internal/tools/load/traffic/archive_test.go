package traffic

import (
	"math"
	"testing"

	"tallowreach.example/echomem/claim"
)

func TestAnArchiveHasTheUsualMixAndItsLanesStandAlone(t *testing.T) {
	const claims, kept = 10 * WaveSize, 4 * WaveSize
	archive := Archive{Seed: 3, Agents: 50, Summaries: 1, Kept: kept}
	shares, beneath := map[claim.Kind]float64{}, make([]origins, claims)
	for n := range claims {
		c, agent, parents := archive.Claim(n)
		if n >= WaveSize {
			shares[c.Kind] += 1.0 / (claims - WaveSize)
		}
		if c.Kind == claim.Observe {
			beneath[n] = only(agent)
		}
		for _, parent := range parents {
			if parent >= n || n-parent > kept || parent/WaveSize == n/WaveSize && parent/LaneSize != n/LaneSize {
				t.Fatalf("claim %d cites %d", n, parent)
			}
			beneath[n] = beneath[n].union(beneath[parent])
		}
		if n%100 == 0 && archive.Count(n) != beneath[n].len() {
			t.Errorf("claim %d counts %d, not %d", n, archive.Count(n), beneath[n].len())
		}
	}
	for kind, want := range map[claim.Kind]float64{claim.Observe: 0.40, claim.Relay: 0.42, claim.Derive: 0.18} {
		if math.Abs(shares[kind]-want) > 0.01 {
			t.Errorf("%v has a share of %.3f, want %.2f", kind, shares[kind], want)
		}
	}
}
