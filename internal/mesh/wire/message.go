// Package wire defines the messages that peers exchange and their framing. docs/protocol.md describes both.
package wire

import (
	"bytes"
	"time"

	"tallowreach.example/echomem/claim"
)

// Version is the peer protocol's version. It opens the first frame on every link.
const Version = 2

// Message is the content of one frame.
type Message interface {
	// fields visits the message's fields in wire order, to encode or to decode them.
	fields(*codec)
	kind() kind
}

// Purpose says what a link is for. Each purpose has its own connection, so none queues behind another.
type Purpose uint8

const (
	// Tree links carry live claims between a node and its uplink.
	Tree Purpose = iota + 1
	// Repair links carry pulls, made by either end.
	Repair
	// Copy links carry claims to a node that is asked for their second copy.
	Copy
)

// Nodes is a set of nodes. Bit i stands for the node of rank i in the roster whose hash is Roster.
type Nodes struct {
	Roster uint64
	Bits   []byte
}

// Hello opens a link in each direction.
type Hello struct {
	Purpose Purpose // zero from the end that was dialled
	Ready   bool
	Records [32]byte // the digest of the sender's records
}

// Summary follows Hello when the two digests differ, and is answered with Records.
type Summary struct{ Buckets []byte }

// Records carries signed membership records. Last ends the answer to a Summary.
type Records struct {
	Records [][]byte
	Last    bool
}

// Join asks to become the receiver's child. Recent lists the sender's newest claims by short id.
type Join struct {
	Standby bool // the sender still has an uplink, which is silent
	Recent  []uint64
}

// Welcome grants a Join. Recent is as in Join.
type Welcome struct{ Recent []uint64 }

// Wave goes down the tree with live claims, and is the uplink's heartbeat when it has none.
type Wave struct {
	Ready   bool
	Healing bool          // the sender is fetching old claims in bulk, so it may be slow
	Lag     time.Duration // since the sender was last level with its tree
	Members Nodes         // the whole tree
	Blocks  []claim.Block
}

// Report goes up the tree when it changes, and is the child's heartbeat.
type Report struct {
	Ready    bool
	Healing  bool  // as in Wave
	Members  Nodes // the sender's subtree
	Gathered Nodes // the nodes that the sender is level with during a cold start
}

// Push carries live claims up the tree or over a copy link.
type Push struct {
	// Hurry asks for a short wave: a claim here waited long for a parent, and others may be waiting for it in turn.
	Hurry  bool
	Blocks []claim.Block
}

// Confirm asks the receiver to flush these claims and say which it has accepted.
type Confirm struct{ IDs []claim.ID }

// Confirmed answers the oldest unanswered Confirm, with one flag for each id.
type Confirmed struct{ Held []bool }

// Nudge tells a peer to compare: the sender has claims, up to clock Newest, that it will neither push nor offer.
type Nudge struct{ Newest uint64 }

// Offer names claims that the sender has accepted and will not push. The prefixes rise.
type Offer struct{ Prefixes []Prefix }

// Compare carries one request of a range reconciliation.
type Compare struct{ Request []byte }

// Compared answers Compare. The other fields are as they stood before the ranges were read.
type Compared struct {
	Ready    bool
	Full     bool  // the sender's store has no room, so it is falling behind
	Busy     bool  // the sender is pulling in bulk
	Gathered Nodes // whose claims the sender holds: its tree, if it is ready
	Answer   []byte
}

// Want asks for blocks, which come as Push.
type Want struct{ IDs []claim.ID }

// Prefix is an id's clock and the start of its hash.
type Prefix [14]byte

// PrefixOf returns id's prefix.
func PrefixOf(id claim.ID) Prefix { return Prefix(id[:]) }

// Clock returns the clock of the ids with this prefix.
func (p Prefix) Clock() uint64 { return p.First().Clock() }

// First returns the lowest id with this prefix.
func (p Prefix) First() (id claim.ID) {
	copy(id[:], p[:])
	return id
}

// Compare orders prefixes as their ids are ordered.
func (p Prefix) Compare(q Prefix) int { return bytes.Compare(p[:], q[:]) }

// Fetch asks for every block with one of these prefixes, which rise. They come in order, as Supply.
// A node may serve many pulls for each one of its own, so whole ids would add much to what it receives.
type Fetch struct{ Prefixes []Prefix }

// Supply carries the next blocks that a pull has fetched.
type Supply struct{ Blocks []claim.Block }

// Blocks returns the blocks that a message carries.
func Blocks(message Message) []claim.Block {
	switch m := message.(type) {
	case *Wave:
		return m.Blocks
	case *Push:
		return m.Blocks
	case *Supply:
		return m.Blocks
	}
	return nil
}

// BytesOf returns the size of blocks together.
func BytesOf(blocks []claim.Block) (n int) {
	for _, b := range blocks {
		n += b.Size()
	}
	return n
}

type kind uint8

const (
	kindHello kind = iota + 1
	kindSummary
	kindRecords
	kindJoin
	kindWelcome
	kindWave
	kindReport
	kindPush
	kindConfirm
	kindConfirmed
	kindNudge
	kindCompare
	kindCompared
	kindFetch
	kindSupply
	kindWant
	kindOffer
)

var blank = map[kind]func() Message{
	kindHello:     func() Message { return new(Hello) },
	kindSummary:   func() Message { return new(Summary) },
	kindRecords:   func() Message { return new(Records) },
	kindJoin:      func() Message { return new(Join) },
	kindWelcome:   func() Message { return new(Welcome) },
	kindWave:      func() Message { return new(Wave) },
	kindReport:    func() Message { return new(Report) },
	kindPush:      func() Message { return new(Push) },
	kindConfirm:   func() Message { return new(Confirm) },
	kindConfirmed: func() Message { return new(Confirmed) },
	kindNudge:     func() Message { return new(Nudge) },
	kindCompare:   func() Message { return new(Compare) },
	kindCompared:  func() Message { return new(Compared) },
	kindFetch:     func() Message { return new(Fetch) },
	kindWant:      func() Message { return new(Want) },
	kindSupply:    func() Message { return new(Supply) },
	kindOffer:     func() Message { return new(Offer) },
}

func (*Hello) kind() kind     { return kindHello }
func (*Summary) kind() kind   { return kindSummary }
func (*Records) kind() kind   { return kindRecords }
func (*Join) kind() kind      { return kindJoin }
func (*Welcome) kind() kind   { return kindWelcome }
func (*Wave) kind() kind      { return kindWave }
func (*Report) kind() kind    { return kindReport }
func (*Push) kind() kind      { return kindPush }
func (*Confirm) kind() kind   { return kindConfirm }
func (*Confirmed) kind() kind { return kindConfirmed }
func (*Nudge) kind() kind     { return kindNudge }
func (*Compare) kind() kind   { return kindCompare }
func (*Compared) kind() kind  { return kindCompared }
func (*Fetch) kind() kind     { return kindFetch }
func (*Want) kind() kind      { return kindWant }
func (*Supply) kind() kind    { return kindSupply }
func (*Offer) kind() kind     { return kindOffer }

func (m *Hello) fields(c *codec) {
	c.version()
	c.byte((*uint8)(&m.Purpose))
	c.flag(&m.Ready)
	c.fixed(m.Records[:])
}

func (m *Records) fields(c *codec) {
	list(c, &m.Records, minRecordBytes, (*codec).bytes)
	c.flag(&m.Last)
}

func (m *Push) fields(c *codec) {
	c.flag(&m.Hurry)
	c.blocks(&m.Blocks)
}

func (m *Wave) fields(c *codec) {
	c.flag(&m.Ready)
	c.flag(&m.Healing)
	c.duration(&m.Lag)
	c.nodes(&m.Members)
	padded := c.decoding && len(m.Members.Bits) > len(c.buf)
	if c.blocks(&m.Blocks); padded {
		// The receiver keeps blocks for seconds and charges them by their own size, so they may not hold a larger frame in memory.
		for i := range m.Blocks {
			m.Blocks[i].Payload = bytes.Clone(m.Blocks[i].Payload)
		}
	}
}

func (m *Report) fields(c *codec) {
	c.flag(&m.Ready)
	c.flag(&m.Healing)
	c.nodes(&m.Members)
	c.nodes(&m.Gathered)
}

func (m *Compared) fields(c *codec) {
	c.flag(&m.Ready)
	c.flag(&m.Full)
	c.flag(&m.Busy)
	c.nodes(&m.Gathered)
	c.bytes(&m.Answer)
}

func (m *Join) fields(c *codec) {
	c.flag(&m.Standby)
	list(c, &m.Recent, 8, (*codec).uint64)
}

func (m *Summary) fields(c *codec)   { c.bytes(&m.Buckets) }
func (m *Welcome) fields(c *codec)   { list(c, &m.Recent, 8, (*codec).uint64) }
func (m *Confirm) fields(c *codec)   { c.ids(&m.IDs) }
func (m *Confirmed) fields(c *codec) { list(c, &m.Held, 1, (*codec).flag) }
func (m *Compare) fields(c *codec)   { c.bytes(&m.Request) }
func (m *Want) fields(c *codec)      { c.ids(&m.IDs) }
func (m *Fetch) fields(c *codec)     { c.prefixes(&m.Prefixes) }
func (m *Nudge) fields(c *codec)     { c.uint64(&m.Newest) }
func (m *Offer) fields(c *codec)     { c.prefixes(&m.Prefixes) }
func (m *Supply) fields(c *codec)    { c.blocks(&m.Blocks) }
