package links

import (
	"errors"
	"slices"
	"time"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/roster"
	"tallowreach.example/echomem/internal/mesh/wire"
)

const recordsPerFrame = 1024

// Connected starts the opening exchange.
func (t *Table) Connected(l *Link, roundTrip time.Duration) {
	r := t.roster
	l.roundTrip = roundTrip
	l.connected, l.heard, l.shared, l.ranked, l.keys = true, t.now, r.View, r.Hash, r.Keys
	hello := &wire.Hello{Purpose: l.purpose, Process: t.process, Clock: t.now, Roster: r.Hash, Records: r.View.Digest()}
	t.Host.Greet(l, hello)
	t.send(l, hello, nil)
}

// Receive notes that a message has come. It reports whether that was one for this package, and one that l's state allows.
func (t *Table) Receive(l *Link, message wire.Message) bool {
	l.heard = t.now
	switch msg := message.(type) {
	case *wire.Hello:
		return l.hello == nil && t.onHello(l, msg)
	case *wire.Summary:
		return l.hello != nil && !l.summarised && !l.open && t.onSummary(l, msg)
	case *wire.Records:
		return (l.summarised || l.open) && len(msg.Records) <= recordsPerFrame && t.onRecords(l, msg)
	case *wire.Ranks:
		l.keys, l.orderFor = msg.Keys, nil
		return l.open
	}
	return false
}

func (t *Table) onHello(l *Link, hello *wire.Hello) bool {
	if !l.dialled {
		l.purpose = hello.Purpose
	}
	if l.purpose < wire.Tree || l.purpose > wire.Copy || hello.Process&3 != 2 {
		return false
	}
	l.hello, l.clock = hello, peerClock{hello.Clock, t.now}
	if hello.Roster != l.ranked {
		l.ranked, l.keys = 0, nil
	}
	if hello.Records == l.shared.Digest() {
		t.opened(l)
	} else {
		t.send(l, &wire.Summary{Buckets: t.roster.View.Summary()}, nil)
	}
	return true
}

func (t *Table) onSummary(l *Link, summary *wire.Summary) bool {
	records, err := t.roster.View.Differing(summary.Buckets)
	if err != nil {
		return false
	}
	l.summarised = true
	t.sendRecords(l, records)
	t.send(l, &wire.Records{Last: true}, nil)
	return true
}

// shareRecords sends the records that this node has gained since it last sent any on l.
func (t *Table) shareRecords(l *Link) {
	if l.shared != t.roster.View {
		t.sendRecords(l, t.roster.View.Since(l.shared))
	}
}

func (t *Table) sendRecords(l *Link, records [][]byte) {
	for chunk := range slices.Chunk(records, recordsPerFrame) {
		t.send(l, &wire.Records{Records: chunk}, nil)
	}
	l.shared = t.roster.View
}

// onRecords stores records. A link opens even if the disk refuses them, so that the peer can still pull from this node.
func (t *Table) onRecords(l *Link, msg *wire.Records) bool {
	var err error
	t.WorkFor(l, func() { _, err = t.Registry.Add(msg.Records...) }, func() {
		if errors.Is(err, identity.ErrBadRecord) {
			t.Shun(l, err)
		} else if err != nil {
			t.Host.Failed(err)
		}
		if msg.Last && !l.open && !l.closed {
			t.opened(l)
		}
	})
	return true
}

func (t *Table) opened(l *Link) {
	l.open = true
	t.Host.Opened(l)
}

// NewMark starts a mark for l. The caller lists nodes in it by their present ranks, and sends it before it makes another.
func (t *Table) NewMark(l *Link) *wire.Mark {
	if l.ranked != t.roster.Hash {
		l.ranked = t.roster.Hash
		t.Send(l, &wire.Ranks{Keys: t.roster.Keys}, nil)
	}
	return &wire.Mark{Clock: t.now, Echo: l.clock.atLeast(t.now)}
}

// Heard is a mark that has come from a peer, with what is needed to read it here.
type Heard struct {
	*wire.Mark
	// At is no later than the moment at which the mark was made, on this node's clock. Waited is how long it has
	// queued since.
	At, Waited time.Duration
	// Keys are the nodes that it lists, and Order their ranks in the present roster.
	Keys  []uint64
	Order roster.Order
}

// Hear reads a mark that has come on l.
func (t *Table) Hear(l *Link, mark *wire.Mark) Heard {
	if l.orderFor != t.roster {
		l.order, l.orderFor = t.roster.OrderOf(l.keys), t.roster
	}
	return Heard{mark, min(mark.Echo, t.now), l.clock.note(mark.Clock, t.now), l.keys, l.order}
}
