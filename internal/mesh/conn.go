package mesh

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"time"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/wire"
)

const (
	handshakeTimeout = 5 * time.Second
	// maxHandshakes bounds what callers can cost before they have shown an enrolment.
	maxHandshakes = 256
	acceptRetry   = 100 * time.Millisecond
	// progressEvery is how often the machine hears of a frame that is slow to come.
	progressEvery = 500 * time.Millisecond
)

// conn is one link's connection.
type conn struct {
	id links.ID
	// ctx ends when the link is closed.
	ctx   context.Context
	close context.CancelFunc
	// socket and tls are set before the machine hears of the connection.
	socket *socket
	tls    *tls.Conn

	// queued holds messages that wait their turn, and writing is set while a goroutine has earlier ones. Mesh.mu guards both.
	queued  []links.Send
	writing bool
}

func (m *Mesh) newConn(id links.ID) *conn {
	c := &conn{id: id}
	c.ctx, c.close = context.WithCancel(m.ctx)
	m.conns[id] = c
	return c
}

// writeNow encodes and encrypts messages, and writes what the socket takes without waiting. It returns the rest, or nil.
func (c *conn) writeNow(sends []links.Send) (rest []byte) {
	frames := borrow(roomFor(sends))
	defer recycle(frames)
	var err error
	for i := 0; i < len(sends) && err == nil; i++ {
		*frames, err = wire.Append(*frames, sends[i].Message, sends[i].Fill)
	}
	if err == nil {
		rest, err = c.socket.gather(c.tls, *frames)
	}
	if err != nil {
		c.close() // the reader reports it
	}
	return rest
}

// roomFor guesses the size of some frames.
func roomFor(sends []links.Send) (size int) {
	for _, s := range sends {
		switch m := s.Message.(type) {
		case *wire.Stream:
			size += len(m.Blocks) + m.Bytes + m.Bytes/64 + len(wire.Key{})*(len(m.Keys)+len(m.Before)+len(m.Listed)) + 2048
		case *wire.Supply:
			size += wire.MaxSupply / 4
		}
	}
	return size
}

func (c *conn) writeRest(rest []byte) {
	if err := c.socket.send(rest); err != nil {
		c.close()
	}
}

func (m *Mesh) dialPeer(c *conn, peer identity.Node) {
	tcp, err := m.dialer.dial(c.ctx, peer.Address)
	if err == nil {
		c.socket = m.sockets.wrap(tcp)
		c.tls = tls.Client(c.socket, m.tls.Client(peer.Name))
		err = handshake(c.ctx, c.tls)
	}
	if err != nil {
		m.input(func(now time.Duration) { m.machine.Closed(now, c.id, err) })
		return
	}
	roundTrip := leastRoundTrip(c.socket.TCPConn)
	m.input(func(now time.Duration) { m.machine.Connected(now, c.id, roundTrip) })
	m.read(c)
}

func (m *Mesh) acceptPeers() {
	handshakes := make(chan struct{}, maxHandshakes)
	for {
		handshakes <- struct{}{}
		tcp, err := m.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			m.log.Warn("cannot accept a peer", "error", err)
			time.Sleep(acceptRetry)
			<-handshakes
			continue
		}
		m.running.Go(func() {
			serve := m.admit(m.sockets.wrap(tcp))
			<-handshakes
			serve()
		})
	}
}

// admit returns what serves the connection, once an enrolled peer has shaken hands and the machine has room for it, or else closes it.
func (m *Mesh) admit(s *socket) (serve func()) {
	var c *conn
	began, _ := m.clock.read(time.Now())
	secure := tls.Server(s, m.tls.Server())
	var peer identity.Node
	err := handshake(m.ctx, secure)
	if err == nil {
		peer, err = m.tls.Peer(secure.ConnectionState())
	}
	if errors.Is(err, identity.ErrNotAdmitted) {
		m.log.Debug("refused a caller", "address", s.RemoteAddr(), "error", err)
	}
	if err == nil && secure.ConnectionState().ServerName == guestName && m.state.Guests != nil {
		return func() { m.state.Guests(m.ctx, secure, peer) }
	} else if err == nil {
		m.input(func(now time.Duration) {
			if id := m.machine.Admit(now, began, peer); id != 0 {
				c = m.newConn(id)
				c.socket, c.tls = s, secure
			}
		})
	}
	if c == nil {
		return func() { _ = s.Close() }
	}
	return func() { m.read(c) }
}

// handshake closes the socket if it fails.
func handshake(ctx context.Context, secure *tls.Conn) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	err := secure.HandshakeContext(ctx)
	if err != nil {
		_ = secure.NetConn().Close()
	}
	return err
}

// arrival reports reads that bring less than was asked for, at most once in progressEvery.
type arrival struct {
	io.Reader
	report   func()
	reported time.Time
}

func (p *arrival) Read(b []byte) (int, error) {
	n, err := p.Reader.Read(b)
	if err == nil && n < len(b) && time.Since(p.reported) >= progressEvery {
		p.reported = time.Now()
		p.report()
	}
	return n, err
}

// read gives the machine a link's frames, one at a time, until the link ends.
func (m *Mesh) read(c *conn) {
	defer c.close()
	context.AfterFunc(c.ctx, func() { _ = c.socket.Close() })
	var frame *shared
	from := &arrival{Reader: c.tls, report: func() { m.input(func(now time.Duration) { m.machine.Arriving(now, c.id) }) }}
	room := func(size int) []byte {
		frame = share(borrow(size))
		return (*frame.buffer)[:size]
	}
	for {
		message, err := wire.Read(from, room)
		if err = cmp.Or(err, c.ctx.Err()); err != nil {
			m.input(func(now time.Duration) { m.machine.Closed(now, c.id, err) })
			return
		}
		switch msg := message.(type) {
		case *wire.Stream:
			msg.Keep = frame.keep
		case *wire.Supply:
			msg.Keep = frame.keep
		}
		m.input(func(now time.Duration) { m.machine.Receive(now, c.id, message) })
		frame.release()
		frame = nil
	}
}
