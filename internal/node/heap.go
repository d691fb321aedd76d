package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"
)

// The heap may hold so much garbage, and this share of what is live.
const leastGarbage, garbageShare = 10 << 20, 4

// It may hold no more than mostGarbage times what is live, since the runtime scales its least heap by that too.
const mostGarbage = 2

// PaceCollector collects a small heap less often and keeps a large one from doubling, unless GOGC is set.
// A large store's heap is filters and tables without pointers, which cost the collector next to nothing.
func PaceCollector() { paceOnce() }

var paceOnce = sync.OnceFunc(func() {
	if os.Getenv("GOGC") == "" {
		pace(pacing{at: time.Now()})
	}
})

// A node that allocates faster than hurriedRate, as in catching up, would be collecting
// all the time. It may hold half a second's worth of the excess as well, up to mostInAHurry.
const hurriedRate, mostInAHurry = 64 << 20, 96 << 20

// pacing is how a process has been allocating.
type pacing struct {
	at          time.Time
	total, rate float64 // bytes, and bytes in about the last second
}

// pace sets the next collection's goal, and runs again after that collection.
func pace(last pacing) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	live, now := float64(max(samples[0].Value.Uint64(), 1)), pacing{at: time.Now(), total: float64(samples[1].Value.Uint64())}
	now.rate = (last.rate + now.total - last.total) / (1 + now.at.Sub(last.at).Seconds())
	garbage := min(mostGarbage*live, leastGarbage+live/garbageShare) + min(max(now.rate-hurriedRate, 0)/2, mostInAHurry)
	debug.SetGCPercent(int(100 * garbage / live))
	runtime.AddCleanup(new([64]byte), pace, now)
}
