package protocol

import (
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
)

func TestOnlyACrowdedHostsWavesFollowABurst(t *testing.T) {
	for _, c := range []struct {
		onThisHost    int
		steady, burst time.Duration
	}{{1000, crowdedWave, crowdedWave * 2 / 5}, {10, maxWave, maxWave}} {
		m := &Machine{now: time.Unix(0, 0), roster: &roster{nodes: make([]identity.Node, 1000), onThisHost: c.onThisHost}}
		lengthAfter := func(d time.Duration, perSecond time.Duration) time.Duration {
			for end := m.now.Add(d); m.now.Before(end); m.live.ring.trim(m.now) {
				m.now = m.now.Add(time.Second / perSecond)
				m.live.ring.add(claim.ID{}, claim.Block{}, source{}, m.now)
			}
			return m.waveLength()
		}
		steady, burst, after := lengthAfter(ringAge, 500), lengthAfter(200*time.Millisecond, 1500), lengthAfter(time.Second, 500)
		if steady != c.steady || after != c.steady || (burst-c.burst).Abs() > 15*time.Millisecond {
			t.Errorf("with %d nodes on the host, waves last %v, then %v in a burst, then %v", c.onThisHost, steady, burst, after)
		}
	}
}
