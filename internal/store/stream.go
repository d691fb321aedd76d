package store

import (
	"runtime"
	"sync"

	"tallowreach.example/echomem/claim"
)

// Stream ingests batches in order, and works on the later ones while the earlier are being accepted.
type Stream struct {
	store *Store

	mu      sync.Mutex
	waiting []*batch
	running bool
}

// Ticket is a batch on its way through a Stream.
type Ticket struct {
	store *Store
	batch *batch
}

// Stream returns a new Stream. It needs no closing, but each Ticket must be waited for before the store is closed.
func (s *Store) Stream() *Stream { return &Stream{store: s} }

// Depth returns how many batches of about a megabyte keep a Stream busy. On one core
// that is one: more would only leave the cache while they waited.
func (*Store) Depth() int { return min(runtime.GOMAXPROCS(0), 4) }

// Submit starts what Ingest does, and returns at once. The blocks must not change until the Ticket's Wait returns.
func (st *Stream) Submit(blocks []claim.Block, o IngestOptions) *Ticket {
	return st.submit(st.store.start(blocks, o, true))
}

func (st *Stream) submit(b *batch) *Ticket {
	b.done = make(chan struct{})
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.running {
		st.waiting = append(st.waiting, b)
	} else {
		st.running = true
		go st.run(b)
	}
	return &Ticket{st.store, b}
}

func (st *Stream) run(b *batch) {
	for ; b != nil; b = st.next(true) {
		st.store.take(&intake{batch: b, following: func() *batch { return st.next(false) }})
	}
}

// next returns the oldest batch that waits. If there is none and the caller will stop, the next Submit starts another.
func (st *Stream) next(orStop bool) (b *batch) {
	st.mu.Lock()
	defer st.mu.Unlock()
	if len(st.waiting) > 0 {
		b, st.waiting[0], st.waiting = st.waiting[0], nil, st.waiting[1:]
	} else if orStop {
		st.running = false
	}
	return b
}

// Wait returns what Ingest would have. Call it once.
func (t *Ticket) Wait() ([]Result, error) {
	<-t.batch.done
	return t.store.outcome(t.batch)
}
