package httpserver

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"time"
)

// A lane serves one connection's plain requests, with no goroutine, context or parsing for each.
type lane struct {
	*server
	conn  timedConn
	in    *bufio.Reader
	out   *bufio.Writer
	body  body
	reply reply
	key   []byte // room for heads.find
}

func (s *server) newLane(conn net.Conn, buffers *bufio.ReadWriter) *lane {
	l := &lane{server: s, in: buffers.Reader, out: buffers.Writer}
	l.conn.rewound = rewind(conn, l.in)
	l.in.Reset(&l.conn)
	l.out.Reset(&l.conn)
	l.body.R, l.reply = l.in, reply{conn: &l.conn, out: l.out, header: http.Header{}}
	return l
}

// run serves a request whose head net/http has read, and those that follow it.
func (l *lane) run(first *http.Request) {
	conn, returned := l.conn.Conn, false
	l.lanes.add(conn)
	l.open.adopt(conn)
	defer func() { // also after a panic, which net/http then deals with
		l.open.track(conn, http.StateClosed)
		if !returned || !l.returned.put(rewind(l.conn.rewound, l.in)) {
			_ = conn.Close()
		}
		l.lanes.remove(conn)
	}()
	for fit := l.serve(first.WithContext(first.Context())); fit && l.awaitRequest(); {
		buffered, _ := l.in.Peek(l.in.Buffered())
		known, size, length := l.find(buffered, first.Host)
		if returned = known == nil; returned {
			return
		}
		_, _ = l.in.Discard(size)
		fit = l.answer(known, first, length)
	}
}

// serve reports whether the connection is fit for another request.
func (l *lane) serve(r *http.Request) bool {
	l.conn.readBy, l.conn.writeBy = time.Time{}, time.Time{}
	l.body.N, r.Body = r.ContentLength, &l.body
	l.reply.reset()
	l.Handler.ServeHTTP(&l.reply, r)
	return l.reply.FlushError() == nil && l.reply.unsent == 0 && l.body.N == 0
}

// awaitRequest reports whether the start of one has come.
func (l *lane) awaitRequest() bool {
	conn := l.conn.Conn
	l.open.track(conn, http.StateIdle)
	if !l.lanes.setIdle(conn, true) {
		return false
	}
	l.conn.readBy = time.Now().Add(idleTime)
	next, err := l.in.Peek(4)
	_, _ = l.in.Discard(len(next) - len(bytes.TrimLeft(next, "\r\n"))) // which net/http too allows after a body
	l.open.track(conn, http.StateActive)
	return l.lanes.setIdle(conn, false) && err == nil
}

// body is a request's body of a declared length.
type body struct{ io.LimitedReader }

func (b *body) Read(p []byte) (int, error) {
	n, err := b.LimitedReader.Read(p)
	if b.N == 0 {
		return n, io.EOF
	} else if err == io.EOF {
		return n, io.ErrUnexpectedEOF
	}
	return n, err
}

func (*body) Close() error { return nil }

// timedConn sets a deadline only when the socket is used, since most of a small request's never matter.
type timedConn struct {
	*rewound
	readBy, writeBy time.Time
}

func (c *timedConn) Read(p []byte) (int, error) {
	if err := c.SetReadDeadline(c.readBy); err != nil {
		return 0, err
	}
	return c.rewound.Read(p)
}

func (c *timedConn) Write(p []byte) (int, error) {
	if err := c.SetWriteDeadline(c.writeBy); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}
