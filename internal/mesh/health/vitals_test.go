package health

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestEachPartIsNamedInTimeAndOnlyWhileItIsSlow(t *testing.T) {
	frozen := func() { // for 0.8 s in each second
		time.Sleep(800*time.Millisecond - time.Duration(time.Now().Nanosecond()))
	}
	var once atomic.Bool
	for name, c := range map[string]struct {
		flush     func()
		congested bool
		want      string
	}{
		"flushes of 50 ms":  {flush: func() { time.Sleep(50 * time.Millisecond) }},
		"one flush of 1 s":  {flush: func() { time.Sleep(map[bool]time.Duration{false: time.Second}[once.Swap(true)]) }},
		"flushes of 200 ms": {flush: func() { time.Sleep(200 * time.Millisecond) }, want: SlowDisk},
		"flushes of 4 s":    {flush: func() { time.Sleep(4 * time.Second) }, want: SlowDisk},
		"a frozen disk":     {flush: frozen, want: SlowDisk},
		"a full link":       {flush: func() {}, congested: true, want: SlowNetwork},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := NewMonitor()
				var mended atomic.Bool
				var wrote, flushed time.Duration
				congested := func() bool { return c.congested && !mended.Load() }
				go m.Run(t.Context(), Sensors{Congested: congested, Write: func(flush bool) {
					began := time.Now()
					if !mended.Load() && (flush || name == "a frozen disk") {
						c.flush()
					}
					wrote = 1
					if flush {
						flushed = max(flushed, time.Since(began), 1)
					}
				}, Longest: func() (write, flush time.Duration) {
					write, flush, wrote, flushed = wrote, flushed, 0, 0
					return write, flush
				}})
				for at := time.Duration(0); at < time.Minute; at += 100 * time.Millisecond {
					if got := m.Review(congested()); got != c.want && (got != "" || at > 8*time.Second) {
						t.Fatalf("after %v it finds %q", at, got)
					}
					time.Sleep(100 * time.Millisecond)
				}
				mended.Store(true)
				time.Sleep(10 * time.Second)
				if m.Review(false) != "" {
					t.Errorf("once mended it finds %q", m.Review(false))
				}
			})
		})
	}
}

// A narrow link holds a node's sockets up in spells, while its children leave it.
func TestCongestionIsWatchedAgainStraightAfterALull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, began := NewMonitor(), time.Now()
		congested := func() bool {
			at := time.Since(began)
			return at < 200*time.Millisecond || at > 1500*time.Millisecond && at < 4200*time.Millisecond
		}
		go m.Run(t.Context(), Sensors{Congested: congested, Write: func(bool) {}, Longest: func() (_, _ time.Duration) { return 1, 1 }})
		synctest.Wait()
		for m.Review(congested()) != SlowNetwork {
			time.Sleep(100 * time.Millisecond)
			if time.Since(began) > 6*time.Second {
				t.Fatal("the network was not named")
			}
		}
	})
}
