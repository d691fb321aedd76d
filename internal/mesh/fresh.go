package mesh

import (
	"context"
	"time"
)

// AwaitFresh reports whether, before ctx ends, this node comes to hold all that 45% of the lab held at some moment after the call.
func (m *Mesh) AwaitFresh(ctx context.Context) bool {
	var ask uint64
	m.input(func(now time.Duration) { ask = m.machine.Poll(now) })
	for ask != 0 {
		m.mu.Lock()
		granted, polled := m.status.Load().Polled, m.polled
		m.mu.Unlock()
		if granted >= ask {
			return true
		}
		select {
		case <-polled:
		case <-ctx.Done():
			return false
		case <-m.ctx.Done():
			return false
		}
	}
	return false
}

// notePolled wakes the callers of AwaitFresh if a poll has succeeded. It needs mu.
func (m *Mesh) notePolled(granted uint64) {
	if last := m.status.Load(); last == nil || granted > last.Polled {
		if m.polled != nil {
			close(m.polled)
		}
		m.polled = make(chan struct{})
	}
}
