package peers

import (
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/store"
)

// Claims is the part of a request that all kinds have.
type Claims struct {
	IDs []claim.ID
	// Held says for each id whether another node has flushed it. It may change until the request is Over.
	Held []bool
	// Open lists the indexes of the ids that are still to be asked about.
	Open []int
	// Needs says how well each must be held. Until that is looked up, it must be accepted.
	Needs []wire.Holding
	// Purgeable is set if a claim that has left this node's pool needs no copy.
	Purgeable bool
	// The request was made at Began, and is next to be put to a peer at DueAt.
	Began, DueAt time.Duration
	Over         bool
}

// Common is that of a Request.
func (c *Claims) Common() *Claims { return c }

// Begin opens all of some ids.
func (c *Claims) Begin(ids []claim.ID) {
	c.IDs, c.Held, c.Open = ids, make([]bool, len(ids)), make([]int, len(ids))
	for i := range c.Open {
		c.Open[i] = i
	}
}

// Enough reports whether a peer that holds the i-th claim in this way has a copy.
func (c *Claims) Enough(i int, held wire.Holding) bool {
	return held == wire.Accepted || c.Needs != nil && held >= c.Needs[i]
}

// CloseHeld takes those that are Held out of Open, and counts them.
func (c *Claims) CloseHeld() int {
	before := len(c.Open)
	c.Open = slices.DeleteFunc(c.Open, func(i int) bool { return c.Held[i] })
	return before - len(c.Open)
}

// noteHere takes how this node holds some of the claims. A second copy must be held no worse than the first, so one that has expired needs none.
func (c *Claims) noteHere(indexes []int, here []store.Status, horizon uint64) {
	if c.Needs == nil {
		c.Needs = slices.Repeat([]wire.Holding{wire.Accepted}, len(c.IDs))
	}
	for at, i := range indexes {
		c.Needs[i] = Holding(here[at])
		if !c.Purgeable && c.IDs[i].Clock() >= horizon {
			c.Needs[i] = max(c.Needs[i], wire.Pooled)
		}
	}
}

// Holding returns a status as it is on the wire.
func Holding(status store.Status) wire.Holding {
	switch status {
	case store.Accepted:
		return wire.Accepted
	case store.Pending:
		return wire.Pooled
	}
	return wire.Absent
}

// A Request wants copies of some claims. Each kind embeds Claims.
type Request interface {
	Common() *Claims
	// Advance puts it to a peer, if that is due.
	Advance()
	// Serves reports whether a peer is worth asking, and Cost is least for the best of those.
	Serves(*Peer) bool
	Cost(*Peer) time.Duration
	// Adopts reports whether its next claims are to be adopted. Only requests that agree in that share a Question.
	Adopts() bool
	// Ask adds those claims to a peer's Question.
	Ask(*Peer, *Question)
	// Answered takes its part of the answer, and reports whether the peer was sent blocks to no end.
	Answered(*Peer, Answer) (refused bool)
}

// Add takes a new request.
func (s *Set) Add(r Request) {
	r.Common().Began = s.links.Now()
	s.requests = append(s.requests, r)
}

// Requests returns those that were not Over at the last Advance, and any since. Do not write to it.
func (s *Set) Requests() []Request { return s.requests }

// Retry makes every request due, because a link has come or gone.
func (s *Set) Retry() {
	for _, r := range s.requests {
		r.Common().DueAt = 0
	}
}

// Advance asks about all that is due.
func (s *Set) Advance() {
	s.requests = slices.DeleteFunc(s.requests, isOver)
	for _, r := range s.requests {
		r.Advance()
	}
	for _, p := range s.peers {
		s.askWaiting(p)
	}
}

func isOver(r Request) bool { return r.Common().Over }

// Best returns the best peer that does not have r yet, or nil. It also returns how long to give all that serve r before dialling a spare.
func (s *Set) Best(r Request, least time.Duration) (best *Peer, wait time.Duration) {
	var quickest time.Duration
	for _, p := range s.peers {
		if !r.Serves(p) {
			continue
		}
		if patience := p.Patience(least); quickest == 0 || patience < quickest {
			quickest = patience
		}
		if !p.Has(r) && (best == nil || r.Cost(p) < r.Cost(best)) {
			best = p
		}
	}
	return best, s.links.Patience(2 * quickest)
}

// Put has r go with the next Question to p.
func (s *Set) Put(r Request, p *Peer) { p.waiting, p.usedAt = append(p.waiting, r), s.links.Now() }
