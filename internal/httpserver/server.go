// Package httpserver serves HTTP within a node's limits on time and connections.
//
// net/http does the serving. But it spends more on a small request than a publish does on signing, so a connection that
// keeps posting to one path is moved to a lane: a plain loop that calls the same handler. The lane takes only requests
// that are whole, ordinary and valid, and gives the connection back at the first that is not. So every error of the
// protocol is still found and worded by net/http.
package httpserver

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"
)

const (
	headerTime = 10 * time.Second
	idleTime   = 2 * time.Minute
	// On stopping, requests get drainTime to finish by themselves. Then their
	// contexts end, which closes event streams, and at closeTime their sockets.
	drainTime = 250 * time.Millisecond
	closeTime = 2 * time.Second
)

// Config says what to serve.
type Config struct {
	Handler http.Handler
	// Busiest, if set, is the path whose POSTs may use a lane. Its handler is not told when a caller hangs up.
	Busiest string
	// Connections is the most that are kept open.
	Connections int
	Log         *slog.Logger
}

type server struct {
	Config
	open     *connections
	lanes    lanes
	heads    heads
	returned *returnedConns
}

// Serve serves until stop, which may be called more than once. There is no overall read or
// write timeout, because streams and exports have no length: the handler sets deadlines for each request.
func Serve(listener net.Listener, c Config) (stop func()) {
	s := &server{Config: c, open: newConnections(c.Connections), returned: newReturnedConns(listener.Addr())}
	requests, endRequests := context.WithCancel(context.Background())
	std := &http.Server{
		Handler:           s,
		BaseContext:       func(net.Listener) context.Context { return requests },
		ConnContext:       s.open.withHistory,
		ConnState:         s.track,
		ReadHeaderTimeout: headerTime,
		IdleTimeout:       idleTime,
		MaxHeaderBytes:    mostHead,
		ErrorLog:          slog.NewLogLogger(c.Log.Handler(), slog.LevelWarn),
	}
	for _, l := range []net.Listener{&meteredListener{Listener: listener, log: c.Log}, s.returned} {
		go func() {
			if err := std.Serve(l); !errors.Is(err, http.ErrServerClosed) {
				c.Log.Error("no longer serving HTTP", "address", l.Addr(), "cause", err)
			}
		}()
	}
	return sync.OnceFunc(func() {
		defer endRequests()
		defer time.AfterFunc(drainTime, endRequests).Stop()
		patience, cancel := context.WithTimeout(context.Background(), closeTime)
		defer cancel()
		s.lanes.stop()
		if std.Shutdown(patience) != nil {
			_ = std.Close() // it reports only on the listeners, which are closed
		}
		s.lanes.await(patience)
	})
}

func (s *server) track(conn net.Conn, state http.ConnState) {
	if state == http.StateNew || state == http.StateIdle {
		meterOf(conn).awaitHead()
	}
	s.open.track(conn, state)
}

// history is what is remembered of a connection while net/http has it, and in the lane that follows.
type history struct {
	lastWasPlain bool
	open         *connections
	conn         net.Conn // as open knows it
	release      func()   // undoes Keep
}

type historyKey struct{}

func (c *connections) withHistory(ctx context.Context, conn net.Conn) context.Context {
	h := &history{open: c, conn: conn}
	h.release = func() { c.track(h.conn, http.StateActive) }
	return context.WithValue(ctx, historyKey{}, h)
}

// ServeHTTP moves a connection to a lane at its second plain request in a row. A caller that reads between
// its publishes would lose more by moving than it gained.
func (s *server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	h, plain := r.Context().Value(historyKey{}).(*history), s.isPlain(r)
	if meterOf(h.conn).endHead() {
		w.Header().Set("Connection", "close")
	} else if plain && h.lastWasPlain {
		if conn, buffers, err := http.NewResponseController(w).Hijack(); err == nil {
			l := s.newLane(conn, buffers)
			h.conn = l.conn.Conn
			l.run(r)
			return
		}
	}
	h.lastWasPlain = plain
	s.Handler.ServeHTTP(w, r)
}

// isPlain reports whether a request needs nothing of the server but its body read and its reply written.
func (s *server) isPlain(r *http.Request) bool {
	return r.Method == http.MethodPost && r.RequestURI == s.Busiest && r.Proto == "HTTP/1.1" &&
		r.ContentLength > 0 && !r.Close && r.Header["Expect"] == nil
}
