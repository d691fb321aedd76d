// Package traffic invents a lab's claims from a seed and works out, by itself,
// the counts that every node must give for them.
//
// It shares no counting code with the store, so it can serve as the store's
// oracle. A seed gives the same claims for as long as every publish is stored;
// after a failure, later claims cite others in place of the failed one.
//
// A Generator plans live requests, and remembers every claim to follow its status.
// An Archive draws from the same mix with no memory, for a store too large for that.
package traffic

import (
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"tallowreach.example/echomem/claim"
)

// Status is what the publisher learned about a claim.
type Status uint32

// The statuses, from least to most certain to be held by the lab.
const (
	InFlight Status = iota // not answered yet
	Unsent                 // never left the publisher: a parent has no id
	Unknown                // refused or unanswered: nothing is promised either way
	Pending                // on one disk, waiting for an ancestor
	Local                  // accepted on one disk
	Stored                 // accepted on two disks
)

// Request is one call to one node: a claim, or a batch by the same agent.
type Request struct {
	Due    time.Duration // since the start of the run
	Agent  int
	Claims []*Claim
}

// Claim is a planned claim and its right count.
type Claim struct {
	Seq     int // position in the run, from 0
	Due     time.Duration
	Agent   int
	Kind    claim.Kind
	Parents []*Claim
	Finding *Finding
	Count   int
	Content *Content // nil once settled: a long run keeps no text

	origins origins
	run     string   // of an observation
	roots   []*Claim // if one agent made them all, in the order of the run
	id      claim.ID
	status  atomic.Uint32
	settled chan struct{}
}

// Content is what a claim says beyond its finding's subject and verdict.
type Content struct {
	Body       string
	Evidence   []claim.Evidence
	Confidence *uint16
	Drop       claim.Drop
	Backdated  time.Duration // how long before Due the claim says it was made
}

// Settle records the publisher's outcome, once. Statuses before Pending have no id.
func (c *Claim) Settle(id claim.ID, status Status) {
	c.id, c.Content = id, nil
	c.status.Store(uint32(status))
	close(c.settled)
}

// Status returns the outcome so far, without waiting.
func (c *Claim) Status() Status { return Status(c.status.Load()) }

// ID waits until the claim is settled and returns its id, if it got one.
func (c *Claim) ID() (claim.ID, bool) {
	<-c.settled
	return c.id, c.Status() >= Pending
}

// Unsigned returns the claim as its node would build it, but for the lab and
// the enrolment. It waits for the parents' ids, and fails if one has none.
func (c *Claim) Unsigned(start time.Time) (claim.Claim, bool) {
	out := claim.Claim{
		Kind:       c.Kind,
		At:         uint64(start.Add(c.Due - c.Content.Backdated).UnixMicro()),
		Body:       c.Content.Body,
		Evidence:   c.Content.Evidence,
		Confidence: c.Content.Confidence,
		Drop:       c.Content.Drop,
	}
	if c.Kind == claim.Observe {
		out.Run = c.run
	}
	if c.Kind == claim.Observe || c.Kind == claim.Derive {
		out.Subject, out.Verdict = c.Finding.Subject, c.Finding.Verdict
	}
	for _, parent := range c.Parents {
		id, ok := parent.ID()
		if !ok {
			return claim.Claim{}, false
		}
		out.Parents = append(out.Parents, id)
	}
	return out, true
}

// origins is an immutable set of agents, one bit each.
type origins []uint64

func only(agent int) origins {
	set := make(origins, agent/64+1)
	set[agent/64] = 1 << (agent % 64)
	return set
}

func (s origins) has(agent int) bool { return agent/64 < len(s) && s[agent/64]>>(agent%64)&1 == 1 }

func (s origins) len() int {
	n := 0
	for _, word := range s {
		n += bits.OnesCount64(word)
	}
	return n
}

// union returns one of its operands where that one holds the other.
func (s origins) union(other origins) origins {
	if len(s) < len(other) {
		s, other = other, s
	}
	shared := true
	for i, word := range other {
		if word&^s[i] == 0 {
			continue
		}
		if shared {
			s, shared = slices.Clone(s), false
		}
		s[i] |= word
	}
	return s
}
