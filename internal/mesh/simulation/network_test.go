package simulation

import (
	"bytes"
	"errors"
	"slices"
	"syscall"
	"time"

	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/wire"
)

const (
	connectTimeout   = 1500 * time.Millisecond
	handshakeTimeout = 5 * time.Second
)

var (
	errRefused = error(syscall.ECONNREFUSED)
	errTimeout = errors.New("timed out")
	errReset   = errors.New("connection reset")
)

// end is one end of a connection. As with TCP, what is sent into a split arrives once it heals.
type end struct {
	node    *node
	id      links.ID
	other   *end
	purpose wire.Purpose
	// inbox is what the other end has sent, in order. A nil frame is its hanging up.
	inbox []arrival

	admitted, closed, held, scheduled, stalled bool
	// full is set while this end waits to be told that it has written everything.
	full bool
	// notedAt is when its node was last told that a frame is arriving.
	notedAt time.Duration
	// release ends the reader's use of the last frame.
	release func()
}

type arrival struct {
	at    time.Duration
	frame []byte
	// uncarried counts its bytes that a trunk has yet to carry.
	uncarried int
}

func (w *world) dial(from *node, d links.Dial) {
	w.dials++
	if d.Purpose == wire.Tree {
		w.dialsToJoin++
	}
	to := w.byName[d.Peer.Name]
	near := &end{node: from, id: d.Link, purpose: d.Purpose}
	from.ends[d.Link] = near
	fail := func(after time.Duration, cause error) {
		from.after(after, func() { near.lose(cause) })
	}
	roundTrip := w.delay(from.rank, to.rank) + w.delay(to.rank, from.rank)
	switch {
	case w.unlisted[to.rank] || w.firewalled != nil && w.firewalled(from.rank, to.rank) || w.blocked(from.rank, to.rank) || w.blocked(to.rank, from.rank):
		fail(connectTimeout, errTimeout)
	case to.machine == nil || d.Purpose == wire.Tree && (from.apart || to.apart || from.camp != to.camp):
		fail(roundTrip, errRefused)
	default:
		from.after(2*roundTrip+time.Millisecond, func() {
			if to.machine == nil || to.paused {
				fail(handshakeTimeout, errTimeout)
			} else if !near.closed {
				near.connect(to)
			}
		})
	}
}

func (e *end) connect(to *node) {
	far := &end{node: to, other: e, purpose: e.purpose, admitted: true}
	to.input(func(now time.Duration) {
		if far.id = to.machine.Admit(now, now, e.node.peer); far.id != 0 {
			to.ends[far.id], e.other = far, far
		}
	})
	if far.id == 0 {
		e.lose(errReset)
		return
	}
	connected := func() {
		e.node.input(func(now time.Duration) { e.node.machine.Connected(now, e.id, 2*to.w.delay(e.node.rank, to.rank)) })
	}
	if e.node.stall == 0 {
		connected()
	} else {
		e.node.after(e.node.stall, connected)
	}
}

func (e *end) lose(cause error) {
	if !e.closed {
		e.node.input(func(now time.Duration) { e.node.machine.Closed(now, e.id, cause) })
	}
}

func (e *end) send(frame []byte) {
	w, far := e.node.w, e.other
	if far == nil || far.closed {
		return
	}
	n := e.node
	if w.carried != nil && frame != nil {
		w.carried(n, far.node, w.sizeOf(frame))
	}
	n.sentBy = max(n.sentBy, w.now)
	if n.perByte > 0 && frame != nil {
		n.sentBy += n.perByte * time.Duration(w.sizeOf(frame))
	}
	far.inbox = append(far.inbox, arrival{at: n.sentBy + w.delay(e.node.rank, far.node.rank), frame: bytes.Clone(frame)})
	if frame != nil && n.trunk != far.node.trunk {
		n.trunk.take(far, w.sizeOf(frame))
	}
	far.schedule()
}

// sizeOf returns the bytes that a frame would take with real blocks.
func (w *world) sizeOf(frame []byte) int {
	return len(frame) + blocksIn(w.decode(frame))*usualBlockBytes
}

// close resets the connection, as a node does, so what could not be sent is lost.
func (e *end) close() {
	if far := e.other; far != nil && !far.closed && e.node.w.blocked(e.node.rank, far.node.rank) {
		far.inbox = nil
	}
	e.send(nil)
	e.closed, e.inbox = true, nil
	delete(e.node.ends, e.id)
}

func (e *end) schedule() {
	if len(e.inbox) > 0 && e.inbox[0].uncarried == 0 && !e.scheduled && !e.held && !e.stalled {
		e.scheduled = true
		e.node.after(e.inbox[0].at-e.node.w.now, e.deliver)
	}
}

func (e *end) deliver() {
	n, w := e.node, e.node.w
	e.scheduled = false
	if e.closed {
		return
	}
	if w.blocked(e.other.node.rank, n.rank) {
		e.stalled, w.stalled = true, append(w.stalled, e)
		return
	}
	if n.starved && n.busyUntil > w.now {
		e.scheduled = true
		n.after(n.busyUntil-w.now, e.deliver)
		return
	}
	frame := e.inbox[0].frame
	e.inbox = slices.Delete(e.inbox, 0, 1)
	w.trace = w.trace*1099511628211 + uint64(w.now) + uint64(n.rank)
	if frame == nil {
		e.lose(errReset)
		return
	}
	message := e.read(frame)
	blocks := blocksIn(message)
	n.blocksReceived += blocks
	if stream, is := message.(*wire.Stream); is && stream.Heartbeat != nil {
		n.blocksInWaves += blocks
	}
	n.input(func(now time.Duration) { n.machine.Receive(now, e.id, message) })
	if !e.held {
		e.release()
	}
	if sender := e.other; sender.full && !sender.closed && len(e.inbox) < w.window {
		sender.full = false
		sender.node.after(0, func() { sender.node.input(func(time.Duration) { sender.node.machine.Sent(sender.id) }) })
	}
	e.schedule()
}

// read decodes a frame where it lies. It is spoilt once nobody keeps it, as the driver's buffer is reused.
func (e *end) read(frame []byte) wire.Message {
	message, err := wire.Read(bytes.NewReader(frame), func(size int) []byte { return frame[len(frame)-size:] })
	e.node.w.must(err)
	users := 0
	release := func() {
		users--
		if users < 0 {
			e.node.w.t.Fatal("a frame was released twice")
		} else if users == 0 {
			clear(frame)
		}
	}
	keep := func() func() {
		users++
		return release
	}
	switch m := message.(type) {
	case *wire.Stream:
		m.Keep = keep
	case *wire.Supply:
		m.Keep = keep
	}
	e.release = keep()
	return message
}

// split drops the packets for which blocked is true, in place of any earlier split.
func (w *world) split(blocked func(from, to int) bool) {
	w.blocked = blocked
	for _, e := range w.stalled {
		w.after(w.upTo(time.Second), func() { // the next retransmission
			e.stalled = false
			e.schedule()
		})
	}
	w.stalled = nil
}

func (w *world) heal() { w.split(func(int, int) bool { return false }) }

// isolate returns a split with nodes on one side and the rest on the other.
func (w *world) isolate(nodes []*node) func(from, to int) bool {
	side := make([]bool, w.nodes)
	for _, n := range nodes {
		side[n.rank] = true
	}
	return func(from, to int) bool { return side[from] != side[to] }
}

func room(size int) []byte { return make([]byte, size) }

func (w *world) decode(frame []byte) wire.Message {
	message, err := wire.Read(bytes.NewReader(frame), room)
	w.must(err)
	return message
}

func countBlocks(b wire.Blocks) int {
	contents, err := b.Measure(nil)
	if errors.Is(err, wire.ErrNoDictionary) {
		contents, _ = b.Measure(dictionaries())
	}
	return contents.Claims
}

func blocksIn(message wire.Message) int {
	switch m := message.(type) {
	case *wire.Stream:
		return countBlocks(m.Blocks)
	case *wire.Confirm:
		return countBlocks(m.Blocks)
	case *wire.Supply:
		return countBlocks(m.Blocks)
	case *wire.Got:
		return countBlocks(m.Blocks)
	}
	return 0
}

// connections counts those that a node has for a purpose.
func (n *node) connections(purpose wire.Purpose) (count int) {
	for _, e := range n.ends {
		if e.purpose == purpose {
			count++
		}
	}
	return count
}
