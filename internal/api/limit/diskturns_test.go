package limit

import (
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestReadsLeaveTheDiskToIngest(t *testing.T) {
	for _, c := range []struct {
		name   string
		cold   bool
		wait   time.Duration
		agents int
		served int64
	}{
		{"a store in memory", false, 0, 4, 40},
		{"one agent", true, 0, 1, diskTurnsEach},
		{"several", true, lateIngest, 4, 2 * diskTurnsEach},
	} {
		synctest.Test(t, func(t *testing.T) {
			var served, refused atomic.Int64
			var reads sync.WaitGroup
			turns, ingest := NewDiskTurns(), func() (bool, time.Duration) { return c.cold, c.wait }
			for i := range 40 {
				reads.Go(func() {
					err := turns.Run(t.Context(), fmt.Sprint(i%c.agents), ingest, func() { served.Add(1); time.Sleep(2 * longestDiskWait) })
					if r, ok := errors.AsType[*Refusal](err); ok && r.Type.Status() == http.StatusTooManyRequests {
						refused.Add(1)
					}
				})
			}
			reads.Wait()
			equal(t, c.name, [2]int64{served.Load(), refused.Load()}, [2]int64{c.served, 40 - c.served})
		})
	}
}

func TestReadsSlowDownWhileIngestIsLate(t *testing.T) {
	turns, now := NewDiskTurns(), time.Now()
	// Reads are offered every 100 µs, each once the last has started.
	startedIn := func(d time.Duration, late bool) (n int) {
		for end := now.Add(d); now.Before(end); n++ {
			now = now.Add(max(turns.reserve(now, late), 100*time.Microsecond))
		}
		return n
	}
	equal(t, "at first", startedIn(time.Second, false), 10_000)
	startedIn(time.Second, true)
	equal(t, "while it is late", startedIn(time.Second, true), leastReadRate)
	if n := startedIn(time.Second, false); n < 0.9*usualReadRate || n > 1.2*usualReadRate {
		t.Fatalf("%d start in the next second", n)
	}
	startedIn(time.Minute, false)
	equal(t, "a minute later", startedIn(time.Second, false), 10_000)
}
