package wire

import (
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/expiry"
)

// Expiry is what a Hello or a Mark says in a lab that lets claims expire.
type Expiry struct {
	// Clock is the sender's wall clock, in microseconds since 1970.
	Clock uint64
	// Horizon is the clock before which its claims may be gone.
	Horizon   uint64
	Collected expiry.Collection
}

// Trace asks, within a pull, for these claims' ids and their ancestors', highest first.
// If its Search has a Before, it asks for that instead, among those claims if it names any.
type Trace struct {
	From   []claim.ID
	Search Search
}

// Search asks for the next part of a store.Lasting, which says what these mean.
type Search struct {
	Before, Retractions uint64
	Taken               expiry.Taken
	At                  expiry.Cursor
	// Covered is the roster keys of the sender, and of the nodes that it has covered since Before.
	Covered []uint64
}

// Traced answers Trace with the first so many ids that the sender holds, and those from which it would go on.
// It answers a Search with Offers, and with where the Next part starts, unless the sender is serving others and has Declined it.
type Traced struct {
	Found, Rest []claim.ID
	Offers      []expiry.Offer
	Next        expiry.Cursor
	Declined    bool
}

func (*Trace) kind() kind  { return kindTrace }
func (*Traced) kind() kind { return kindTraced }

func (m *Trace) fields(c *codec) {
	c.ids(&m.From)
	c.number(&m.Search.Before)
	c.uint64(&m.Search.Retractions)
	c.uint64(&m.Search.Taken.Seq)
	c.uint64(&m.Search.Taken.Clock)
	c.cursor(&m.Search.At)
	list(c, &m.Search.Covered, 8, (*codec).uint64)
}

func (m *Traced) fields(c *codec) {
	c.ids(&m.Found)
	c.ids(&m.Rest)
	list(c, &m.Offers, len(claim.ID{})+len(claim.FindingID{})+8, func(c *codec, o *expiry.Offer) {
		c.fixed(o.ID[:])
		c.fixed(o.Finding[:])
		c.uint64(&o.Until)
	})
	c.cursor(&m.Next)
	c.flag(&m.Declined)
}

func (c *codec) cursor(at *expiry.Cursor) {
	c.fixed(at.Below[:])
	c.uint64(&at.Seq)
}

// expiry moves a flag, and the Expiry if there is one.
func (c *codec) expiry(at **Expiry) {
	present := *at != nil
	if c.flag(&present); !present {
		return
	}
	if c.decoding {
		*at = new(Expiry)
	}
	e := *at
	policy := &e.Collected.Policy
	c.number(&e.Clock)
	c.number(&e.Horizon)
	c.number(&e.Collected.Horizon)
	c.uint64(&e.Collected.Digest)
	c.number(&e.Collected.Since)
	c.number(&policy.Claims)
	atLeast, step, keepCount := c.uvarint(uint64(policy.AtLeast)), c.uvarint(uint64(policy.Step)), c.uvarint(uint64(policy.KeepCount))
	if c.decoding {
		policy.AtLeast, policy.Step, policy.KeepCount = time.Duration(atLeast), time.Duration(step), uint32(keepCount)
	}
}
