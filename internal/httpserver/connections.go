package httpserver

import (
	"container/list"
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
// one that has waited longest for a request, so that idle callers keep nobody out.
// That is the newcomer if all the others are in the middle of one.
type connections struct {
	limit int

	mu      sync.Mutex
	open    map[net.Conn]*list.Element // its place in waiting, or nil during a request
	waiting list.List                  // oldest first
}

func newConnections(limit int) *connections {
	return &connections{limit: limit, open: map[net.Conn]*list.Element{}}
}

// track is an http.Server's ConnState. The server accepts no further connection until it returns.
func (c *connections) track(conn net.Conn, state http.ConnState) {
	if surplus := c.note(conn, state); surplus != nil {
		_ = surplus.Close()
	}
}

// adopt counts a connection that the server has just given up in the middle of a request.
func (c *connections) adopt(conn net.Conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.open[conn] = nil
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
	case http.StateNew, http.StateIdle:
		c.open[conn] = c.waiting.PushBack(conn)
	case http.StateActive:
		c.open[conn] = nil
	default:
		delete(c.open, conn)
	}
	if len(c.open) > c.limit && c.waiting.Len() > 0 {
		surplus = c.waiting.Remove(c.waiting.Front()).(net.Conn)
		delete(c.open, surplus)
	}
	return surplus
}
