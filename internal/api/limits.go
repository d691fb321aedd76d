package api

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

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

// maxStepBytes holds the events of one step of a stream, even with each of their bytes escaped.
const maxStepBytes = 1 << 20

// limits bound what is in flight, and so the API's memory. Each kind of work has
// its own budget and each agent its own share of it, so that a flood starves
// neither another kind nor another agent.
//
// Invariant: a call holds more than a chunk only in a turn, or as far as a share has paid for it.
type limits struct {
	bodies    *budget // in the bytes of bodyCost
	announced *budget // the same, by their declared lengths
	reads     *budget
	streams   *budget
	transfers *budget // exports and imports
	// These pay for outboxes, in bytes. A read that finds no room is refused. The others wait.
	replies, results, events *budget

	turns   *turns // of dear reads
	lookups *turns // of the other reads
	steps   *turns // of streams, which are short and must not wait behind those
	disk    *diskTurns
	signing *turns // of batches

	giveWay     giveWay
	openStreams atomic.Int64
}

// newLimits keeps one agent within about half of the connections that the node takes.
func newLimits(connections, cores int) limits {
	calls, largest := int64(min(1024, connections/8)), bodyCost(maxBatchBytes)
	signers := int64(max(1, cores-1))
	return limits{
		// The collector lets a heap that grows this fast nearly double, so there is room for only one of the largest batches.
		bodies:    newBudget("publishes", bodyCost(maxClaimBytes), largest, largest+24<<20),
		announced: newBudget("publishes", largest, largest, 0),
		reads:     newBudget("reads", calls/16, calls, 2*calls),
		streams:   newBudget("streams", calls/16, calls, 2*calls),
		transfers: newBudget("exports and imports", 1, 16, 32),
		replies:   newBudget("large replies", 8<<20, 64<<20, 128<<20),
		results:   newBudget("large results", maxClaimBytes, 16<<20, 32<<20),
		events:    newBudget("large events", 4*maxStepBytes, 32<<20, 64<<20),
		turns:     newTurns(cores),
		lookups:   turnsOf(8),
		steps:     newTurns(cores),
		disk:      newDiskTurns(),
		signing:   &turns{each: signers, common: semaphore.NewWeighted(signers)},
		giveWay:   giveWay{cores: cores},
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

// takeTurn waits for a turn that lasts until the call's reply has been encoded, and so paid for.
func (c *call) takeTurn(t *turns) (err error) {
	c.turn, err = t.take(c, c.caller())
	return err
}

// takeReadTurn is takeTurn for work that gives way to ingest.
func (c *call) takeReadTurn(t *turns, g *giveWay) error {
	if err := c.takeTurn(t); err != nil {
		return err
	}
	g.wait()
	began, end := time.Now(), c.turn
	c.turn = func() {
		g.worked(began)
		end()
	}
	return nil
}

func (c *call) endTurn() {
	if c.turn != nil {
		c.turn()
		c.turn = nil
	}
}

// inTurn makes a dear read wait for its agent's turn, at the disk and then at the cores.
func inTurn[I, O any](s *server, handler func(*call, *I) (O, error)) func(*call, *I) (O, error) {
	return onDisk(s, func(c *call, in *I) (none O, err error) {
		if err := c.takeReadTurn(s.limits.turns, &s.limits.giveWay); err != nil {
			return none, err
		}
		s.Widen()
		c.cover(s.Mesh.Status()) // the wait may have been long
		if err := c.mayRead(); err != nil {
			return none, err
		}
		return handler(c, in)
	})
}

// asLookup is for a read that is quick, but whose reply may be large. It waits behind no dear one.
func asLookup[I, O any](s *server, handler func(*call, *I) (O, error)) func(*call, *I) (O, error) {
	return func(c *call, in *I) (none O, err error) {
		if err := c.takeReadTurn(s.limits.lookups, &s.limits.giveWay); err != nil {
			return none, err
		}
		return handler(c, in)
	}
}

// lookupOnDisk is asLookup for one that reads the store.
func lookupOnDisk[I, O any](s *server, handler func(*call, *I) (O, error)) func(*call, *I) (O, error) {
	return onDisk(s, asLookup(s, handler))
}
