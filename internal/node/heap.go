package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
)

// The heap may hold so much garbage, and this share of what is live.
const leastGarbage, garbageShare = 16 << 20, 4

// PaceCollector keeps a large heap from doubling between collections, unless GOGC is set.
// A large store's heap is filters and tables without pointers, which cost the collector next to nothing.
func PaceCollector() { paceOnce() }

var paceOnce = sync.OnceFunc(func() {
	if os.Getenv("GOGC") == "" {
		pace(0)
	}
})

// pace sets the next collection's goal, and runs again after that collection.
func pace(int) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	debug.SetGCPercent(int(min(100, 100/garbageShare+100*leastGarbage/max(live[0].Value.Uint64(), 1))))
	runtime.AddCleanup(new([64]byte), pace, 0)
}
