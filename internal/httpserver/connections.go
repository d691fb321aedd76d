package httpserver

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"

	"golang.org/x/sys/unix"
)

// mostConnections is more than the API's limits let be at work at once, so that
// a caller past those limits still gets its 429.
const mostConnections = 8192

// ConnectionLimit leaves at least half of the process's descriptors to the store
// and the mesh, with two HTTP addresses open. A store that cannot open a file fails.
func ConnectionLimit() int {
	var files unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &files); err != nil {
		return mostConnections
	}
	return int(min(mostConnections, files.Cur/4))
}

// connections bounds an HTTP server's connections. Past the limit it closes the
// one that has waited longest, so that neither idle callers nor stalled strangers keep anybody out.
// That is the newcomer if all the others are kept.
type connections struct {
	limit int

	mu      sync.Mutex
	open    map[net.Conn]*list.Element // its place in waiting, or nil while it is kept
	waiting list.List                  // oldest first
}

func newConnections(limit int) *connections {
	return &connections{limit: limit, open: map[net.Conn]*list.Element{}}
}

// track is an http.Server's ConnState. The server accepts no further connection until it returns.
func (c *connections) track(conn net.Conn, state http.ConnState) {
	if surplus := c.note(conn, state); surplus != nil {
		_ = socketOf(surplus).Close()
	}
}

// socketOf unwraps a connection. To close one with TLS waits for a caller that may not be reading.
func socketOf(conn net.Conn) net.Conn {
	switch c := conn.(type) {
	case *rewound:
		return socketOf(c.Conn)
	case *metered:
		return socketOf(c.Conn)
	case *tls.Conn:
		return c.NetConn()
	}
	return conn
}

// Keep spares a request's connection from being closed to make room, until release, which must come before the
// handler returns. It is for a caller that has said who it is, and is within its share. It does nothing outside Serve.
func Keep(request context.Context) (release func()) {
	h, served := request.Value(historyKey{}).(*history)
	if !served {
		return func() {}
	}
	h.open.keep(h.conn)
	return h.release
}

func (c *connections) keep(conn net.Conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if place := c.open[conn]; place != nil {
		c.waiting.Remove(place)
		c.open[conn] = nil
	}
}

// adopt counts a connection that the server has just given up in the middle of a request.
func (c *connections) adopt(conn net.Conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.open[conn] = c.waiting.PushBack(conn)
}

func (c *connections) note(conn net.Conn, state http.ConnState) (surplus net.Conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	place, known := c.open[conn]
	if !known && state != http.StateNew {
		return nil // closed as surplus
	}
	if place != nil {
		c.waiting.Remove(place)
	}
	switch state {
	case http.StateNew, http.StateIdle, http.StateActive:
		c.open[conn] = c.waiting.PushBack(conn)
	default:
		delete(c.open, conn)
	}
	if len(c.open) > c.limit && c.waiting.Len() > 0 {
		surplus = c.waiting.Remove(c.waiting.Front()).(net.Conn)
		delete(c.open, surplus)
	}
	return surplus
}
