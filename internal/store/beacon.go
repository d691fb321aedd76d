package store

import "sync"

// beacon wakes all who wait for a change. Take the channel first, and then look at what may change.
type beacon struct {
	mu      sync.Mutex
	waiting chan struct{} // nil while nobody has asked
}

// next returns a channel that the next signal closes.
func (b *beacon) next() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.waiting == nil {
		b.waiting = make(chan struct{})
	}
	return b.waiting
}

func (b *beacon) signal() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.waiting != nil {
		close(b.waiting)
		b.waiting = nil
	}
}
