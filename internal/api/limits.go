package api

import (
	"io"
	"net/http"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

// Limits on the size of a request, in bytes.
const (
	// maxClaimBytes holds a claim at every limit, even with each of its bytes escaped as \u0000.
	maxClaimBytes = 4 << 20
	// maxBatchBytes holds 1,000 claims with the largest bodies.
	maxBatchBytes = 128 << 20
	// maxRecordsBytes holds the records of a lab several times the intended size.
	maxRecordsBytes = 16 << 20
)

// limits bound what is in flight, and so the API's memory. Each kind of work
// has its own, so that a flood of one kind starves no other.
type limits struct {
	bodies    *budget // in the bytes of bodyCost
	reads     *budget
	replies   *budget // in bytes, of the reads' large replies
	streams   *budget
	transfers *budget             // exports and imports
	lists     *semaphore.Weighted // being put together, before their size is known
}

func newLimits() limits {
	return limits{
		bodies:    &budget{of: "publishes", size: bodyCost(maxBatchBytes) + 28<<20},
		reads:     &budget{of: "reads", size: 1024},
		replies:   &budget{of: "large replies", size: 64 << 20},
		streams:   &budget{of: "streams", size: 1024},
		transfers: &budget{of: "exports and imports", size: 16},
		lists:     semaphore.NewWeighted(int64(max(8, runtime.GOMAXPROCS(0)))),
	}
}

// inTurn makes a read whose answer may take megabytes wait until few others are being put together.
func inTurn[I, O any](s *server, handler func(*call, *I) (O, error)) func(*call, *I) (O, error) {
	return func(c *call, in *I) (out O, err error) {
		if err := s.limits.lists.Acquire(c, 1); err != nil {
			return out, err
		}
		defer s.limits.lists.Release(1)
		return handler(c, in)
	}
}

// bodyCost estimates the memory behind a request with a body of n bytes: its
// connection, its bytes, and the bookkeeping for as many claims as it may hold.
func bodyCost(n int64) int64 { return 32<<10 + n + min(16*n, 4<<20) }

// budget is a semaphore that refuses instead of queueing.
type budget struct {
	of   string
	size int64
	used atomic.Int64
}

func (b *budget) take(n int64) error {
	for {
		used := b.used.Load()
		if used+n > b.size {
			return refuse(http.StatusTooManyRequests, "this node has too many %s in flight", b.of)
		}
		if b.used.CompareAndSwap(used, used+n) {
			return nil
		}
	}
}

func (b *budget) release(n int64) { b.used.Add(-n) }

// meteredBody reads a request's body within a limit, and pays for it from a budget.
type meteredBody struct {
	source            io.Reader
	budget            *budget
	limit, read, paid int64
}

// openBody pays for a declared length before reading any of it; a chunked body
// pays as it comes. The caller releases it once the reply is sent.
func (s *server) openBody(c *call, limit int64) (*meteredBody, error) {
	body := &meteredBody{source: c, budget: s.limits.bodies, limit: limit}
	return body, body.payFor(max(c.request.ContentLength, 0))
}

func (b *meteredBody) payFor(n int64) error {
	if n > b.limit {
		return tooLarge(b.limit)
	}
	if owed := bodyCost(n) - b.paid; owed > 0 {
		if err := b.budget.take(owed); err != nil {
			return err
		}
		b.paid += owed
	}
	return nil
}

func (b *meteredBody) Read(p []byte) (int, error) {
	n, err := b.source.Read(p)
	b.read += int64(n)
	if refused := b.payFor(b.read); refused != nil {
		return 0, refused
	}
	return n, err
}

func (b *meteredBody) release() { b.budget.release(b.paid) }
