package api

import (
	"sync/atomic"
	"time"

	"tallowreach.example/echomem/internal/api/limit"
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
	bodies    *limit.Budget // in the bytes of bodyCost
	announced *limit.Budget // the same, by their declared lengths
	reads     *limit.Budget
	streams   *limit.Budget
	transfers *limit.Budget // exports and imports
	artifacts *limit.Budget
	restores  *limit.Budget // of parcels, each of which may take 60 MiB
	guests    *limit.Budget // connections, by the guest's name
	// These pay for outboxes, in bytes. A read that finds no room is refused. The others wait.
	replies, results, events *limit.Budget

	turns   *limit.Turns // of dear reads
	lookups *limit.Turns // of the other reads
	steps   *limit.Turns // of streams, which are short and must not wait behind those
	disk    *limit.DiskTurns
	signing *limit.Turns // of batches

	giveWay     limit.GiveWay
	openStreams atomic.Int64
}

// newLimits keeps one agent within about half of the connections that the node takes.
func newLimits(connections, cores int) limits {
	calls, largest := int64(min(1024, connections/8)), bodyCost(maxBatchBytes)
	signers := int64(max(1, cores-1))
	return limits{
		// The collector lets a heap that grows this fast nearly double, so there is room for only one of the largest batches.
		bodies:    limit.NewBudget("publishes", bodyCost(maxClaimBytes), largest, largest+24<<20),
		announced: limit.NewBudget("publishes", largest, largest, 0),
		reads:     limit.NewBudget("reads", calls/16, calls, 2*calls),
		streams:   limit.NewBudget("streams", calls/16, calls, 2*calls),
		transfers: limit.NewBudget("exports and imports", 1, 16, 32),
		artifacts: limit.NewBudget("large attachments", 2, 16, 64),
		restores:  limit.NewBudget("restores", 1, 2, 4),
		guests:    limit.NewBudget("guests", 8, calls/2, 2*calls),
		replies:   limit.NewBudget("large replies", 8<<20, 64<<20, 128<<20),
		results:   limit.NewBudget("large results", maxClaimBytes, 16<<20, 32<<20),
		events:    limit.NewBudget("large events", 4*maxStepBytes, 32<<20, 64<<20),
		turns:     limit.NewTurns(cores),
		lookups:   limit.TurnsOf(8, 16),
		steps:     limit.NewTurns(cores),
		disk:      limit.NewDiskTurns(),
		signing:   limit.TurnsOf(signers, signers),
		giveWay:   limit.GiveWay{Cores: cores},
	}
}

// takeTurn waits for a turn that lasts until the call's reply has been encoded, and so paid for.
func (c *call) takeTurn(t *limit.Turns) (err error) {
	c.turn, err = t.Take(c, c.caller())
	return err
}

// takeReadTurn is takeTurn for work that gives way to ingest.
func (c *call) takeReadTurn(t *limit.Turns, g *limit.GiveWay) error {
	if err := c.takeTurn(t); err != nil {
		return err
	}
	g.Wait()
	began, end := time.Now(), c.turn
	c.turn = func() {
		g.Worked(began)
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

// onDisk makes a read wait for its turn at the disk.
func onDisk[I, O any](s *server, handler func(*call, *I) (O, error)) func(*call, *I) (O, error) {
	return func(c *call, in *I) (out O, err error) {
		if refused := s.limits.disk.Run(c, c.caller(), s.Store.DiskWait, func() { out, err = handler(c, in) }); refused != nil {
			return out, refused
		}
		return out, err
	}
}
