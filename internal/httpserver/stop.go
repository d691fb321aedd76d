package httpserver

import (
	"context"
	"net"
	"sync"
	"time"
)

// lanes stops the connections that net/http has given up, as it stops its own.
type lanes struct {
	mu       sync.Mutex
	idle     map[net.Conn]bool
	stopping bool
}

func (all *lanes) add(conn net.Conn) { all.setIdle(conn, false) }

// setIdle reports whether the server is still running.
func (all *lanes) setIdle(conn net.Conn, idle bool) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.idle == nil {
		all.idle = map[net.Conn]bool{}
	}
	all.idle[conn] = idle
	return !all.stopping
}

func (all *lanes) remove(conn net.Conn) {
	all.mu.Lock()
	defer all.mu.Unlock()
	delete(all.idle, conn)
}

// stop closes the idle connections, and has the others end after their request.
func (all *lanes) stop() { all.close(false) }

// await returns once every lane has ended, or ctx has, when it closes the rest.
func (all *lanes) await(ctx context.Context) {
	const poll = 5 * time.Millisecond
	for all.close(false) > 0 && ctx.Err() == nil {
		time.Sleep(poll)
	}
	all.close(true)
}

func (all *lanes) close(busyToo bool) (left int) {
	var closing []net.Conn
	all.mu.Lock()
	for conn, idle := range all.idle {
		if idle || busyToo {
			closing = append(closing, conn)
		}
	}
	all.stopping, left = true, len(all.idle)
	all.mu.Unlock()
	for _, conn := range closing {
		_ = conn.Close()
	}
	return left
}
