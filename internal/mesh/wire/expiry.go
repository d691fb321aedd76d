package wire

import (
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/expiry"
)

// Expiry is what a Hello or a Mark says in a lab that lets claims expire.
type Expiry struct {
	// Clock is the sender's wall clock, in microseconds since 1970.
	Clock     uint64
	Collected expiry.Collection
}

// Trace asks, within a pull, for these claims' ids and their ancestors', highest first.
// With Retractions, it asks instead for the retractions below its one id, unless the receiver's have this Digest too.
// With Before, it asks for the next part of a store.Lasting, from Position on. Covered is the roster keys of the sender
// and of the nodes that it has covered since then.
type Trace struct {
	From              []claim.ID
	Retractions, Late bool
	Digest            uint64
	Before, Position  uint64
	Taken             expiry.Taken
	Covered           []uint64
}

// Traced answers Trace with the first so many that the sender holds, and the ids or the position from which it would go on.
type Traced struct {
	Found, Rest []claim.ID
	Position    uint64
	Offers      []expiry.Offer
}

func (*Trace) kind() kind  { return kindTrace }
func (*Traced) kind() kind { return kindTraced }

func (m *Trace) fields(c *codec) {
	c.ids(&m.From)
	c.flag(&m.Retractions)
	c.flag(&m.Late)
	c.uint64(&m.Digest)
	c.number(&m.Before)
	c.uint64(&m.Position)
	c.uint64(&m.Taken.Seq)
	c.uint64(&m.Taken.Clock)
	list(c, &m.Covered, 8, (*codec).uint64)
}

func (m *Traced) fields(c *codec) {
	c.ids(&m.Found)
	c.ids(&m.Rest)
	list(c, &m.Offers, len(claim.ID{})+len(claim.FindingID{}), func(c *codec, o *expiry.Offer) { c.fixed(o.ID[:]); c.fixed(o.Finding[:]) })
	c.uint64(&m.Position)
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
	c.number(&e.Collected.Horizon)
	c.uint64(&e.Collected.Digest)
	c.number(&policy.Claims)
	atLeast, step, keepCount := c.uvarint(uint64(policy.AtLeast)), c.uvarint(uint64(policy.Step)), c.uvarint(uint64(policy.KeepCount))
	if c.decoding {
		policy.AtLeast, policy.Step, policy.KeepCount = time.Duration(atLeast), time.Duration(step), uint32(keepCount)
	}
}
