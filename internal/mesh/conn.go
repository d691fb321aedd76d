package mesh

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"sync"
	"time"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/protocol"
	"tallowreach.example/echomem/internal/mesh/wire"
)

const (
	// connectTimeout allows for one lost SYN.
	connectTimeout   = 1500 * time.Millisecond
	handshakeTimeout = 5 * time.Second
	// maxHandshakes bounds what callers can cost before they have shown an enrolment.
	maxHandshakes = 256
	acceptRetry   = 100 * time.Millisecond
	// largeBatch is the number of blocks that is worth another goroutine.
	largeBatch = 32
	// maxQueuedBytes is more than a peer that reads can ever be owed at once, over all its links.
	maxQueuedBytes = 16 << 20
)

var buffers = sync.Pool{New: func() any { return new([]byte) }}

func recycle(buffer *[]byte) {
	*buffer = (*buffer)[:0]
	buffers.Put(buffer)
}

// conn is one link's connection.
type conn struct {
	id   protocol.LinkID
	peer string
	// ctx ends when the link is closed.
	ctx   context.Context
	close context.CancelFunc
	// socket and tls are set before the machine hears of the connection.
	socket *socket
	tls    *tls.Conn

	// queued holds frames that wait their turn, and writing is set while a goroutine has earlier ones. Mesh.mu guards both.
	queued  *[]byte
	writing bool
}

type write struct {
	conn   *conn
	frames *[]byte
}

func (m *Mesh) newConn(id protocol.LinkID, peer identity.Node) *conn {
	c := &conn{id: id, peer: peer.Name}
	c.ctx, c.close = context.WithCancel(m.ctx)
	m.conns[id] = c
	return c
}

// writeNow encrypts frames and writes what the socket takes without waiting. It returns the rest, or nil.
func (c *conn) writeNow(frames *[]byte) (rest []byte) {
	defer recycle(frames)
	rest, err := c.socket.gather(func() error {
		_, err := c.tls.Write(*frames)
		return err
	})
	if err != nil {
		c.close() // the reader reports it
	}
	return rest
}

func (c *conn) writeRest(rest []byte) {
	if err := c.socket.send(rest); err != nil {
		c.close()
	}
}

func (m *Mesh) dialPeer(c *conn, peer identity.Node) {
	tcp, err := m.dialer.DialContext(c.ctx, "tcp", peer.Address)
	if err == nil {
		c.socket = newSocket(tcp, &m.traffic)
		c.tls = tls.Client(c.socket, m.tls.Client(peer.Name))
		err = handshake(c.ctx, c.tls)
	}
	if err != nil {
		m.input(func(now time.Time) { m.machine.Closed(now, c.id, err) })
		return
	}
	m.input(func(now time.Time) { m.machine.Connected(now, c.id) })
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
			c := m.admit(newSocket(tcp, &m.traffic))
			if <-handshakes; c != nil {
				m.read(c)
			}
		})
	}
}

// admit returns the connection once an enrolled peer has shaken hands and the machine has room for it.
func (m *Mesh) admit(s *socket) (c *conn) {
	secure := tls.Server(s, m.tls.Server())
	var peer identity.Node
	err := handshake(m.ctx, secure)
	if err == nil {
		peer, err = m.tls.Peer(secure.ConnectionState())
	}
	if errors.Is(err, identity.ErrNotAdmitted) {
		m.log.Debug("refused a caller", "address", s.RemoteAddr(), "error", err)
	}
	if err == nil {
		m.input(func(now time.Time) {
			if id := m.machine.Admit(now, peer); id != 0 {
				c = m.newConn(id, peer)
				c.socket, c.tls = s, secure
			}
		})
	}
	if c == nil {
		_ = s.Close()
	}
	return c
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

// read gives the machine a link's frames, one at a time, until the link ends.
//
// While a large batch is ingested it reads on. That lets late waves merge, the answer that a publisher waits for
// overtake them, and a pull check the next frames' signatures while the last is accepted. Records are never in
// flight meanwhile, so the check knows every enrolment that the peer has sent.
func (m *Mesh) read(c *conn) {
	defer c.close()
	context.AfterFunc(c.ctx, func() { _ = c.socket.Close() })
	in := newIntake(func(message wire.Message) {
		m.input(func(now time.Time) { m.machine.Receive(now, c.id, message) })
	})
	defer in.wait()
	severalCores := runtime.GOMAXPROCS(0) > 1
	for pulling := false; ; {
		message, err := wire.Read(c.tls)
		if err = cmp.Or(err, c.ctx.Err()); err != nil {
			in.wait()
			m.input(func(now time.Time) { m.machine.Closed(now, c.id, err) })
			return
		}
		if pulling && m.readAhead(c, in, message) {
			continue
		}
		if wave, ok := message.(*wire.Wave); ok && in.merge(wave) {
			continue
		}
		if _, overtakes := message.(*wire.Confirmed); !overtakes {
			in.wait()
		}
		large := len(wire.Blocks(message)) >= largeBatch
		_, isSupply := message.(*wire.Supply)
		if pulling = large && isSupply && severalCores; large {
			in.start(message)
		} else {
			in.receive(message)
		}
	}
}

// readAhead gives the intake a frame of a long pull without waiting for the last. It reports whether it was one.
func (m *Mesh) readAhead(c *conn, in *intake, message wire.Message) bool {
	switch message := message.(type) {
	case *wire.Supply:
		m.input(func(time.Time) { m.machine.Checking(c.id) })
		in.start(&protocol.CheckedSupply{Supply: message, Checked: m.store.Check(message.Blocks)})
	case *wire.Compared:
		in.start(message)
	default:
		return false
	}
	return true
}
