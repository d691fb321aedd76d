package httpserver

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"time"
)

// A request's head is in memory from its first byte, before anybody knows whose it is, until its connection's next request.
// So what a head weighs beyond freeHead is paid for as it arrives, out of longHeads, and its connection serves no other.
const (
	mostHead  = 64 << 10
	freeHead  = 8 << 10
	longHeads = 32 << 20
	// fieldWeight is about what a field takes in a parsed head, beside its text.
	fieldWeight = 128
	// lingering is how long a refused head is still read, since closing with bytes unread can cost the caller the refusal.
	lingering = 500 * time.Millisecond
)

const noRoom = `{"type":"urn:echomem:over-share","title":"Too Many Requests","status":429,"detail":"this node has too many requests with very long headers in flight"}`

// meteredListener's connections share longHeads.
type meteredListener struct {
	net.Listener
	log  *slog.Logger
	paid atomic.Int64
}

func (l *meteredListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	m := &metered{Conn: conn, listener: l}
	m.unshaken, _ = conn.(*tls.Conn)
	return m, nil
}

// metered is a connection that weighs the heads which net/http reads from it.
type metered struct {
	net.Conn
	listener *meteredListener
	unshaken *tls.Conn // until its handshake, which net/http does only on one that is not wrapped
	inHead   bool
	weight   int64
	paid     atomic.Int64
	ended    bool
}

func meterOf(conn net.Conn) *metered {
	if r, is := conn.(*rewound); is {
		conn = r.Conn
	}
	return conn.(*metered)
}

// awaitHead and endHead enclose the reading of a head. endHead reports whether it was a long one.
func (m *metered) awaitHead() { m.inHead, m.weight = true, 0 }

func (m *metered) endHead() (long bool) {
	m.inHead = false
	return m.weight > freeHead
}

func (m *metered) Read(p []byte) (int, error) {
	if m.unshaken != nil {
		m.shakeHands()
	}
	if m.ended {
		return 0, io.EOF
	}
	n, err := m.Conn.Read(p)
	// A read of one byte is net/http's look for a caller that has gone, which runs beside the handler.
	if len(p) > 1 && m.inHead && !m.payFor(p[:n]) {
		m.refuse(m.Conn, http.StatusTooManyRequests, "Retry-After: 1\r\nContent-Type: application/problem+json", noRoom)
		return 0, io.EOF
	}
	return n, err
}

func (m *metered) shakeHands() {
	err := m.unshaken.Handshake()
	m.unshaken, m.ended = nil, err != nil
	// A load balancer's check hangs up, or resets, without a word.
	if err == nil || errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) {
		return
	}
	m.listener.log.Warn("TLS handshake error", "from", m.RemoteAddr(), "cause", err)
	if plain, is := errors.AsType[tls.RecordHeaderError](err); is && plain.Conn != nil {
		m.refuse(plain.Conn, http.StatusBadRequest, "Content-Type: text/plain", "Client sent an HTTP request to an HTTPS server.\n")
	}
}

// payFor reports whether there is room for more of a head, which may end in it.
func (m *metered) payFor(more []byte) bool {
	more, _, _ = bytes.Cut(more, []byte("\r\n\r\n"))
	m.weight += int64(len(more) + fieldWeight*bytes.Count(more, []byte("\n")))
	owed := m.weight - freeHead - m.paid.Load()
	if owed <= 0 {
		return true
	}
	if m.listener.paid.Add(owed) > longHeads {
		m.listener.paid.Add(-owed)
		return false
	}
	m.paid.Add(owed)
	return true
}

// refuse sends the connection's last reply.
func (m *metered) refuse(on net.Conn, status int, fields, text string) {
	m.ended = true
	_ = on.SetDeadline(time.Now().Add(lingering)) // if any of these fails, the caller has gone
	_, _ = fmt.Fprintf(on, "HTTP/1.1 %d %s\r\nConnection: close\r\n%s\r\nContent-Length: %d\r\n\r\n%s", status, http.StatusText(status), fields, len(text), text)
	_ = closeWrite(on)
	_, _ = io.Copy(io.Discard, on)
}

func (m *metered) CloseWrite() error { return closeWrite(m.Conn) }

func (m *metered) Close() error {
	m.listener.paid.Add(-m.paid.Swap(0))
	return m.Conn.Close()
}
