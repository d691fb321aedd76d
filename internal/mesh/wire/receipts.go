package wire

import (
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/retention"
)

// Receipts is what a heartbeat says, in a heal, of the claims that nodes have lately acknowledged.
type Receipts struct {
	// New lists those that have yet to cross this link.
	New []Receipt
	// Ages has a byte for each node, as in a Heartbeat. The link has carried all of that node's recent receipts up to then.
	Ages []byte
}

// Receipt names claims that one node has acknowledged. With no IDs, it stands for any that the node then held.
type Receipt struct {
	// Node is that node's key, and Serial tells its receipts apart.
	Node, Serial uint64
	// Age adds up the times for which nodes have held it.
	Age time.Duration
	IDs []claim.ID
}

// Get asks a neighbour in a tree for claims, accepted or pending. One Got answers it, before the next is sent.
type Get struct{ IDs []claim.ID }

// Got brings those of them that the sender held at Cut, as far as they fit.
type Got struct {
	Cut    retention.Cut
	Blocks Blocks
}

func (*Get) kind() kind { return kindGet }
func (*Got) kind() kind { return kindGot }

func (m *Receipts) fields(c *codec) {
	list(c, 1, &m.New, 19, func(r *Receipt) {
		c.uint64(bare, &r.Node)
		c.uint64(bare, &r.Serial)
		c.duration(bare, &r.Age)
		c.ids(bare, &r.IDs)
	})
	c.bytes(2, &m.Ages)
}

func (m *Get) fields(c *codec) { c.ids(1, &m.IDs) }

func (m *Got) fields(c *codec) {
	c.cut(1, &m.Cut)
	c.blocks(&m.Blocks)
}
