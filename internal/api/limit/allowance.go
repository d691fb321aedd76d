package limit

import (
	"cmp"
	"sync"
	"time"

	"tallowreach.example/echomem/client"
)

// What an agent may publish, unless the node's settings say otherwise.
const (
	defaultBytesPerSecond = 256 << 10
	defaultBurstBytes     = 2 << 30
)

// Allowances slows an agent that publishes too many bytes: a token bucket for each.
// A publish is taken while its agent's bucket is not empty, and may overdraw it, so
// none is too large ever to pass. It is safe for concurrent use.
type Allowances struct {
	perSecond, burst float64

	mu      sync.Mutex
	byAgent map[string]*allowance
}

type allowance struct {
	left              float64
	at                time.Time // when left was last brought up to date
	spent, turnedAway uint64
}

// NewAllowances takes zero for either default.
func NewAllowances(bytesPerSecond, burstBytes int64) *Allowances {
	return &Allowances{
		perSecond: float64(cmp.Or(bytesPerSecond, defaultBytesPerSecond)),
		burst:     float64(cmp.Or(burstBytes, defaultBurstBytes)),
		byAgent:   map[string]*allowance{},
	}
}

// Spend takes bytes from an agent's bucket, or refuses if that is empty.
func (a *Allowances) Spend(agent string, bytes int) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	now, own := time.Now(), a.of(agent)
	own.left, own.at = min(own.left+now.Sub(own.at).Seconds()*a.perSecond, a.burst), now
	if own.left <= 0 {
		own.turnedAway++
		r := refuse(client.ProblemOverShare, "this agent has published more than its %.0f bytes a second "+
			"(agent_bytes_per_second and agent_burst_bytes in the node's settings)", a.perSecond)
		r.RetryAfter = time.Duration(-own.left / a.perSecond * float64(time.Second))
		return r
	}
	own.left -= float64(bytes)
	own.spent += uint64(bytes)
	return nil
}

// Owe takes more bytes for a request that Spend has let in, however few are left.
func (a *Allowances) Owe(agent string, bytes int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	own := a.of(agent)
	own.left -= float64(bytes)
	own.spent += uint64(bytes)
}

func (a *Allowances) of(agent string) *allowance {
	if a.byAgent[agent] == nil {
		a.byAgent[agent] = &allowance{left: a.burst, at: time.Now()}
	}
	return a.byAgent[agent]
}

// Usage returns the bytes that an agent has published since the start, and how often it was refused.
func (a *Allowances) Usage(agent string) (spent, turnedAway uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	own := a.of(agent)
	return own.spent, own.turnedAway
}
