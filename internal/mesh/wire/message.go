// Package wire defines the messages that peers exchange and their framing. docs/protocol.md describes both.
package wire

import (
	"time"

	"tallowreach.example/echomem/claim"
)

// Version is the peer protocol's version. It opens the first frame on every link.
const Version = 3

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

// Hello opens a link in each direction.
type Hello struct {
	Purpose Purpose // zero from the end that was dialled
	Ready   bool
	// Trusted is false while the sender's disk is empty, or known to be older than it was.
	Trusted bool
	// Process is random, and changes when the sender restarts. Log positions mean nothing across a change.
	Process uint64
	Clock   time.Duration // as in Mark
	// Epoch is the sender's disk's, and YourEpoch the latest that it has seen of the receiver's.
	Epoch, YourEpoch uint64
	Roster           uint64   // the hash of the sender's roster
	Records          [32]byte // the digest of its records
	Expiry           *Expiry
}

// Summary follows Hello when the two digests differ, and is answered with Records.
type Summary struct{ Buckets []byte }

// Records carries signed membership records. Last ends the answer to a Summary.
type Records struct {
	Records [][]byte
	Last    bool
}

// Ranks gives the order in which the sender's later marks list nodes: the keys of its roster, rising.
type Ranks struct{ Keys []uint64 }

// Join asks to become the receiver's child. The receiver grants it with a Join of its own.
type Join struct{}

// Mark is how its sender stood at one moment.
type Mark struct {
	// Clock is that moment on the sender's monotonic clock. Echo is the least that the receiver's can have read then.
	Clock, Echo time.Duration
	Ready       bool
	// Busy is set while the sender pulls a backlog.
	Busy bool
	// Healing is how much longer a heal in the sender's tree is taken to be making progress.
	Healing time.Duration
	// Next is the longest that an uplink will leave its child without a frame.
	Next time.Duration
	// Lag is how long claims queue: in the sender's subtree going up, and in the whole lab going down.
	// Queued is how long the last wave queued on its way from the root to the sender.
	Lag, Queued time.Duration
	// Members has a bit for each node: of the sender's subtree going up, and of its whole tree going down.
	Members []byte
	// Ages has a byte for each node: how long before this moment the sender last held that node's whole log.
	Ages []byte
	// Excused has a bit for each node that has not returned since the --assume-ready that Assumed names.
	Assumed uint64
	Excused []byte
	// Epochs lists those that are new on this link.
	Epochs []Epoch
	Expiry *Expiry
}

// Epoch is the latest known state of one node's disk. A disk with a lower one is an older copy.
type Epoch struct{ Key, Epoch uint64 }

// Stream carries the next part of the sender's log along a tree link. Going down it is a wave.
type Stream struct {
	// Through is the position reached. Before Gap the stream has left out claims that the receiver may lack.
	Through, Gap uint64
	// Mark, if there is one, was made when the log ended at or before Through.
	Mark   *Mark
	Blocks Blocks
	// Bytes tells the sender about how much a Fill will add. It is not sent.
	Bytes int
}

// Confirm asks the receiver to ingest the blocks, flush, and say how it holds the ids.
type Confirm struct {
	// Through asks it to get all of the sender's log before this position as well.
	Through uint64
	// Lasting says that the policy keeps the claims, though they are from before the receiver's floor.
	Lasting bool
	IDs     []claim.ID
	Blocks  Blocks
}

// Holding says how a node holds a claim.
type Holding uint8

// The ways to hold a claim.
const (
	Absent Holding = iota
	Pooled
	Accepted
	// Expired is a claim whose block was sent, and which the node has no reason to keep.
	Expired
)

// Confirmed answers the oldest unanswered Confirm. All that it reports is flushed.
type Confirmed struct {
	// Level says that the log before the Confirm's Through is held, but for claims from before Floor.
	Level bool
	Floor uint64
	Held  []Holding
	// Missing lists parents that the Confirm's blocks wait for.
	Missing []claim.ID
}

// Compare carries one request of a range reconciliation.
type Compare struct {
	First bool
	// Share, unless it is 0, asks for a turn at a dear pull. The receiver declines if it serves so many already.
	Share   uint8
	Request []byte
}

// Compared answers Compare. With no Answer, it declines a turn.
type Compared struct {
	// The first answer of a pull has the length of the sender's log and a mark, both from before the ranges were read.
	Head   uint64
	Mark   *Mark
	Answer []byte
}

// Fetch asks for every block with one of these prefixes, which rise. They come as Supply, in the order of the sender's log.
// A node may serve many pulls for each one of its own, so whole ids would add much to what it receives.
type Fetch struct{ Prefixes []Prefix }

// Supply carries the next blocks of the oldest open Fetch, which Last ends.
type Supply struct {
	Last   bool
	Blocks Blocks
}

// Taken says that the oldest Supply has been ingested, which makes room for another.
type Taken struct{}

type kind uint8

const (
	kindHello kind = iota + 1
	kindSummary
	kindRecords
	kindRanks
	kindJoin
	kindStream
	kindConfirm
	kindConfirmed
	kindCompare
	kindCompared
	kindFetch
	kindSupply
	kindTrace
	kindTraced
	kindTaken
)

var blank = [...]func() Message{
	kindHello:     func() Message { return new(Hello) },
	kindSummary:   func() Message { return new(Summary) },
	kindRecords:   func() Message { return new(Records) },
	kindRanks:     func() Message { return new(Ranks) },
	kindJoin:      func() Message { return new(Join) },
	kindStream:    func() Message { return new(Stream) },
	kindConfirm:   func() Message { return new(Confirm) },
	kindConfirmed: func() Message { return new(Confirmed) },
	kindCompare:   func() Message { return new(Compare) },
	kindCompared:  func() Message { return new(Compared) },
	kindFetch:     func() Message { return new(Fetch) },
	kindSupply:    func() Message { return new(Supply) },
	kindTrace:     func() Message { return new(Trace) },
	kindTraced:    func() Message { return new(Traced) },
	kindTaken:     func() Message { return new(Taken) },
}

func (*Hello) kind() kind     { return kindHello }
func (*Summary) kind() kind   { return kindSummary }
func (*Records) kind() kind   { return kindRecords }
func (*Ranks) kind() kind     { return kindRanks }
func (*Join) kind() kind      { return kindJoin }
func (*Stream) kind() kind    { return kindStream }
func (*Confirm) kind() kind   { return kindConfirm }
func (*Confirmed) kind() kind { return kindConfirmed }
func (*Compare) kind() kind   { return kindCompare }
func (*Compared) kind() kind  { return kindCompared }
func (*Fetch) kind() kind     { return kindFetch }
func (*Supply) kind() kind    { return kindSupply }
func (*Taken) kind() kind     { return kindTaken }

func (m *Hello) fields(c *codec) {
	c.version()
	c.byte((*uint8)(&m.Purpose))
	c.flag(&m.Ready)
	c.flag(&m.Trusted)
	c.uint64(&m.Process)
	c.duration(&m.Clock)
	c.number(&m.Epoch)
	c.number(&m.YourEpoch)
	c.uint64(&m.Roster)
	c.fixed(m.Records[:])
	c.expiry(&m.Expiry)
}

func (m *Records) fields(c *codec) {
	list(c, &m.Records, minRecordBytes, (*codec).bytes)
	c.flag(&m.Last)
}

func (m *Mark) fields(c *codec) {
	c.duration(&m.Clock)
	c.duration(&m.Echo)
	c.flag(&m.Ready)
	c.flag(&m.Busy)
	c.duration(&m.Healing)
	c.duration(&m.Next)
	c.duration(&m.Lag)
	c.duration(&m.Queued)
	c.bytes(&m.Members)
	c.bytes(&m.Ages)
	c.number(&m.Assumed)
	c.bytes(&m.Excused)
	list(c, &m.Epochs, 9, func(c *codec, e *Epoch) {
		c.uint64(&e.Key)
		c.number(&e.Epoch)
	})
	c.expiry(&m.Expiry)
}

func (m *Stream) fields(c *codec) {
	c.number(&m.Through)
	c.number(&m.Gap)
	c.mark(&m.Mark)
	c.blocks(&m.Blocks)
}

func (m *Confirm) fields(c *codec) {
	c.number(&m.Through)
	c.flag(&m.Lasting)
	c.ids(&m.IDs)
	c.blocks(&m.Blocks)
}

func (m *Confirmed) fields(c *codec) {
	c.flag(&m.Level)
	c.number(&m.Floor)
	list(c, &m.Held, 1, func(c *codec, h *Holding) { c.byte((*uint8)(h)) })
	c.ids(&m.Missing)
}

func (m *Compare) fields(c *codec) {
	c.flag(&m.First)
	c.byte(&m.Share)
	c.bytes(&m.Request)
}

func (m *Compared) fields(c *codec) {
	c.number(&m.Head)
	c.mark(&m.Mark)
	c.bytes(&m.Answer)
}

func (*Join) fields(*codec)        {}
func (m *Summary) fields(c *codec) { c.bytes(&m.Buckets) }
func (m *Ranks) fields(c *codec)   { list(c, &m.Keys, 8, (*codec).uint64) }
func (*Taken) fields(*codec)       {}

func (m *Fetch) fields(c *codec) { c.prefixes(&m.Prefixes) }

func (m *Supply) fields(c *codec) {
	c.flag(&m.Last)
	c.blocks(&m.Blocks)
}
