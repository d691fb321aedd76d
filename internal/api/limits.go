package api

import (
	"context"
	"net/http"
	"sync"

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

// limits bound what is in flight, and so the API's memory. Each kind of work has
// its own budget and each agent its own share of it, so that a flood starves
// neither another kind nor another agent.
type limits struct {
	bodies    *budget // in the bytes of bodyCost
	reads     *budget
	replies   *budget // in bytes, of the reads' large replies
	streams   *budget
	transfers *budget // exports and imports
	turns     *turns  // of dear reads
	steps     *turns  // of streams, which are short and must not wait behind those
	disk      *diskTurns
}

// newLimits keeps one agent within about half of the connections that the node takes.
func newLimits(connections, cores int) limits {
	calls := int64(min(1024, connections/8))
	return limits{
		bodies:    &budget{of: "publishes", assured: bodyCost(maxClaimBytes), most: bodyCost(maxBatchBytes)},
		reads:     &budget{of: "reads", assured: calls / 16, most: calls},
		replies:   &budget{of: "large replies", assured: 8 << 20, most: 64 << 20},
		streams:   &budget{of: "streams", assured: calls / 16, most: calls},
		transfers: &budget{of: "exports and imports", assured: 1, most: 16},
		turns:     newTurns(cores),
		steps:     newTurns(cores),
		disk:      newDiskTurns(),
	}
}

// bodyCost estimates the memory behind a request with a body of n bytes: its
// connection, its bytes, and the bookkeeping for as many claims as it may hold.
func bodyCost(n int64) int64 { return 32<<10 + n + min(16*n, 4<<20) }

// A budget refuses instead of queueing. An agent can always have what is assured.
// It can have up to most while all agents together hold no more than twice that.
type budget struct {
	of            string
	assured, most int64

	mu    sync.Mutex
	total int64
	held  map[string]int64 // by agent
}

func (b *budget) take(agent string, n int64) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	held := b.held[agent] + n
	switch {
	case held > b.most:
		return refuse(http.StatusTooManyRequests, "this agent has too many %s in flight", b.of)
	case held > b.assured && b.total+n > 2*b.most:
		return refuse(http.StatusTooManyRequests, "this node has too many %s in flight, and this agent has its share", b.of)
	case b.held == nil:
		b.held = map[string]int64{}
	}
	b.held[agent], b.total = held, b.total+n
	return nil
}

func (b *budget) release(agent string, n int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if n > 0 {
		b.held[agent], b.total = b.held[agent]-n, b.total-n
	}
}

// turns queues the work that may take a core for long, or megabytes. One agent
// has at most half of the turns, and so of the cores. It has as few places in
// the common queue, so another agent never waits behind its backlog.
type turns struct {
	each    int64
	common  *semaphore.Weighted
	byAgent sync.Map // of *semaphore.Weighted
}

func newTurns(cores int) *turns { return turnsOf(int64(min(max(cores/2, 1), 8))) }

func turnsOf(each int64) *turns {
	return &turns{each: each, common: semaphore.NewWeighted(2 * each)}
}

// take waits for the agent's turn, unless ctx ends first.
func (t *turns) take(ctx context.Context, agent string) (end func(), err error) {
	value, known := t.byAgent.Load(agent)
	if !known {
		value, _ = t.byAgent.LoadOrStore(agent, semaphore.NewWeighted(t.each))
	}
	own := value.(*semaphore.Weighted)
	if err := own.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	if err := t.common.Acquire(ctx, 1); err != nil {
		own.Release(1)
		return nil, err
	}
	return func() { t.common.Release(1); own.Release(1) }, nil
}

// run calls work in the agent's turn, unless ctx ends first.
func (t *turns) run(ctx context.Context, agent string, work func() error) error {
	end, err := t.take(ctx, agent)
	if err != nil {
		return err
	}
	defer end()
	return work()
}

// inTurn makes a dear read wait for its agent's turn, at the disk and then at the cores.
func inTurn[I, O any](s *server, handler func(*call, *I) (O, error)) func(*call, *I) (O, error) {
	return onDisk(s, func(c *call, in *I) (out O, err error) {
		err = s.limits.turns.run(c, c.agent.Name(), func() (err error) {
			s.Widen()
			c.cover(s.Mesh.Status()) // the wait may have been long
			if err = c.mayRead(); err == nil {
				out, err = handler(c, in)
			}
			return err
		})
		return out, err
	})
}

// meteredBody reads a request's body within a limit, and pays for it from its agent's budget.
type meteredBody struct {
	call              *call
	budget            *budget
	limit, read, paid int64
	// leave, if set, gives up its place in the lab's window.
	leave func()
}

// openBody pays for a declared length before reading any of it; a chunked body
// pays as it comes. The caller releases it once the reply is sent.
func (s *server) openBody(c *call, limit int64) (*meteredBody, error) {
	body := &meteredBody{call: c, budget: s.limits.bodies, limit: limit}
	return body, body.payFor(max(c.request.ContentLength, 0))
}

func (b *meteredBody) payFor(n int64) error {
	if n > b.limit {
		return tooLarge(b.limit)
	}
	if owed := bodyCost(n) - b.paid; owed > 0 {
		if err := b.budget.take(b.call.agent.Name(), owed); err != nil {
			return err
		}
		b.paid += owed
	}
	return nil
}

func (b *meteredBody) Read(p []byte) (int, error) {
	n, err := b.call.Read(p)
	b.read += int64(n)
	if refused := b.payFor(b.read); refused != nil {
		return 0, refused
	}
	return n, err
}

func (b *meteredBody) release() {
	if b.budget.release(b.call.agent.Name(), b.paid); b.leave != nil {
		b.leave()
	}
}
