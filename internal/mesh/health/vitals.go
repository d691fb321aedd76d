package health

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"tallowreach.example/echomem/internal/pause"
)

// What can be slow.
const (
	SlowCPU     = "cpu"
	SlowDisk    = "disk"
	SlowNetwork = "network"
)

const (
	// Anything up to these is no delay.
	usualLateness, usualWrite = 40 * time.Millisecond, 100 * time.Millisecond
	// closely is the mean time between samples after a delay. If they find nothing, late timers are passed over for calm.
	// Congestion is not: it is rare, and lasts only until the node's children have left it.
	closely, calm = 100 * time.Millisecond, 2 * time.Second
	// A disk that the node has not written to for writeEvery, or flushed for flushEvery, is tried.
	writeEvery, flushEvery = 400 * time.Millisecond, 3 * time.Second
)

// Sensors is how a Monitor samples the machine.
type Sensors struct {
	// Write writes a few bytes to the store's disk and, with flush, waits until they are durable.
	Write func(flush bool)
	// Longest is as disk.Longest.
	Longest func() (write, flush time.Duration)
	// Congested reports whether the network holds up most of the node's links.
	Congested func() bool
}

// Monitor finds out whether this machine is slow, and why. It asks the machine and not the protocol, so the
// answer does not depend on the node's place in the lab, nor on another node's being slow. It runs beside the state machine.
//
// While all is well it has no timer, and looks only at what the node does anyway. A delay there has the part sampled
// closely, and the part is slow while it loses over a third of the time.
type Monitor struct {
	cpu, disk, network gauge
	// writing is when the write that is under way began, or nil.
	writing atomic.Pointer[time.Time]
	// watched is when the processor was last watched, or nil.
	watched atomic.Pointer[time.Time]
	// delayed asks for the processor and the network to be watched, and reviewed for the disk to be looked at.
	delayed, reviewed chan struct{}
}

// NewMonitor returns a Monitor, which finds nothing slow until it is run.
func NewMonitor() *Monitor {
	return &Monitor{delayed: make(chan struct{}), reviewed: make(chan struct{})}
}

// nudge wakes a watcher, unless it is at work.
func nudge(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// Late notes by how much one of the node's timers was late. It does not block.
func (m *Monitor) Late(d time.Duration) {
	if last := m.watched.Load(); d > usualLateness && (last == nil || time.Since(*last) >= calm) {
		nudge(m.delayed)
	}
}

// Review returns what is slow, or nothing. Call it at least every second, with what Congested would say. It does not block.
func (m *Monitor) Review(congested bool) string {
	nudge(m.reviewed)
	if congested {
		nudge(m.delayed)
	}
	switch began := m.writing.Load(); {
	case m.cpu.slow.Load(): // a process that stands still finds all else slow too
		return SlowCPU
	case m.disk.slow.Load() || began != nil && time.Since(*began) > window+slowAfter:
		return SlowDisk
	case m.network.slow.Load():
		return SlowNetwork
	}
	return ""
}

// Run watches the machine until ctx ends.
func (m *Monitor) Run(ctx context.Context, c Sensors) {
	var disk sync.WaitGroup
	defer disk.Wait()
	disk.Go(func() { m.watchDisk(ctx, c) })
	for await(ctx, m.delayed) {
		for watching := true; watching; {
			began, rest := time.Now(), restClosely()
			if pause.For(ctx, rest) != nil {
				return
			}
			span, congested := time.Since(began), time.Duration(0)
			if c.Congested() {
				congested = span
			}
			watching = m.cpu.note(span, beyond(usualLateness, span-rest))
			watching = m.network.note(span, congested) || watching
		}
		now := time.Now()
		m.watched.Store(&now)
	}
}

func (m *Monitor) watchDisk(ctx context.Context, c Sensors) {
	write := func(flush bool) time.Duration {
		began := time.Now()
		m.writing.Store(&began)
		c.Write(flush)
		return time.Since(began)
	}
	wroteAt, flushedAt := time.Now(), time.Now()
	for await(ctx, m.reviewed) {
		wrote, flushed := c.Longest()
		now, took := time.Now(), max(wrote, flushed)
		if wrote > 0 {
			wroteAt = now
		}
		if flushed > 0 {
			flushedAt = now
		}
		if flush := now.Sub(flushedAt) >= flushEvery; took <= usualWrite && (flush || now.Sub(wroteAt) >= writeEvery) {
			took = write(flush)
			if took > window+slowAfter { // so that what Review has said of it holds
				m.disk.note(took, took)
			}
		}
		for watching := took > usualWrite; watching; {
			rest := restClosely()
			m.writing.Store(nil)
			if pause.For(ctx, rest) != nil {
				return
			}
			took = write(true)
			watching = m.disk.note(rest+took, beyond(usualWrite, took))
		}
		m.writing.Store(nil)
	}
}

func await(ctx context.Context, c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	case <-ctx.Done():
		return false
	}
}

// restClosely returns the time to the next sample. It is random, so that no regular stall can fall between samples.
func restClosely() time.Duration { return closely/2 + rand.N(closely) }

// beyond returns d, unless it is usual.
func beyond(usual, d time.Duration) time.Duration {
	if d <= usual {
		return 0
	}
	return d
}
