package node

import (
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"tallowreach.example/echomem/claim/sig"
)

// The heap may hold so much garbage, and this share of what is live.
const leastGarbage, garbageShare = 10 << 20, 4

// It may hold no more than mostGarbage times what is live, since the runtime scales its least heap by that too.
const mostGarbage = 2

// PaceCollector collects a small heap less often and keeps a large one from doubling, unless GOGC is set.
// A large store's heap is filters and tables without pointers, which cost the collector next to nothing.
func PaceCollector() { paceOnce() }

var paceOnce = sync.OnceFunc(func() {
	ceiling := memoryCeiling(memlimit.FromCgroup())
	limitMemory(ceiling)
	if os.Getenv("GOGC") == "" {
		pace(pacing{at: time.Now(), ceiling: ceiling})
	}
})

// memoryCeiling returns the most that the runtime should take of a cgroup's limit. The rest is for the program's text, sockets and files.
func memoryCeiling(cgroup uint64, err error) int64 {
	if err != nil || cgroup == 0 {
		return math.MaxInt64
	}
	return int64(min(cgroup, math.MaxInt64) / 4 * 3)
}

// tablesBudget gives signature tables at most an eighth of a cgroup's limit, which is half of what memoryCeiling leaves.
func tablesBudget() int { return int(min(sig.TablesBudget, memoryCeiling(memlimit.FromCgroup())/6)) }

// limitMemory sets the runtime's soft limit, unless GOMEMLIMIT has.
func limitMemory(bytes int64) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(bytes)
	}
}

// A node that allocates faster than hurriedRate, as in catching up or with thousands of publishes a second, would be collecting
// all the time. It may hold a second's worth of the excess in place of its share, up to mostInAHurry.
// That takes no heap, with the stacks, past hurriedHeap, which with the runtime's own memory is well within a node's 256 MiB.
const hurriedRate, mostInAHurry, hurriedHeap = 32 << 20, 64 << 20, 176 << 20

// A goal is a share of what is live, and under a flood the next is set late. One that was meant for
// a small heap would then multiply a large one, so the runtime also has a soft limit, of at least leastLimit.
// In a hurry the share is so large that the limit must be close: hurriedSlack above the goal.
const leastLimit, hurriedSlack = 512 << 20, 32 << 20

// pacing is how a process has been allocating.
type pacing struct {
	at          time.Time
	ceiling     int64   // of the soft limit
	total, rate float64 // bytes, and bytes in about the last second
}

// pace sets the next collection's goal, and runs again after that collection.
func pace(last pacing) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(samples)
	live, now := float64(max(samples[0].Value.Uint64(), 1)), pacing{at: time.Now(), ceiling: last.ceiling, total: float64(samples[1].Value.Uint64())}
	now.rate = (last.rate + now.total - last.total) / (1 + now.at.Sub(last.at).Seconds())
	usual := min(mostGarbage*live, leastGarbage+live/garbageShare)
	hurried := min(usual, leastGarbage) + min(max(now.rate-hurriedRate, 0), mostInAHurry)
	stacks := int64(samples[2].Value.Uint64())
	garbage := max(usual, min(hurried, hurriedHeap-live-float64(stacks)))
	debug.SetGCPercent(int(100 * garbage / live))
	limit := max(leastLimit, int64(2*(live+garbage))+stacks)
	if garbage > usual {
		limit = int64(live+garbage) + stacks + hurriedSlack
	}
	limitMemory(min(last.ceiling, limit))
	runtime.AddCleanup(new([64]byte), pace, now)
}
