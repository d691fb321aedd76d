package httpserver

import (
	"bufio"
	"bytes"
	"context"
	"net"
	"time"
)

// rewound is a connection that first gives again what a buffer had read ahead.
type rewound struct {
	net.Conn
	unread []byte
}

func rewind(conn net.Conn, in *bufio.Reader) *rewound {
	buffered, _ := in.Peek(in.Buffered())
	r := &rewound{conn, bytes.Clone(buffered)}
	if earlier, is := conn.(*rewound); is {
		r.Conn, r.unread = earlier.Conn, append(r.unread, earlier.unread...)
	}
	return r
}

func (r *rewound) Read(p []byte) (int, error) {
	if len(r.unread) == 0 {
		return r.Conn.Read(p)
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}

// CloseWrite lets net/http end a refusal without resetting the connection.
func (r *rewound) CloseWrite() error { return closeWrite(r.Conn) }

func closeWrite(conn net.Conn) error {
	if conn, can := conn.(interface{ CloseWrite() error }); can {
		return conn.CloseWrite()
	}
	return nil
}

// returnedConns is the listener from which net/http takes connections back.
type returnedConns struct {
	addr   net.Addr
	conns  chan net.Conn
	open   context.Context
	cancel context.CancelFunc
}

func newReturnedConns(addr net.Addr) *returnedConns {
	r := &returnedConns{addr: addr, conns: make(chan net.Conn)}
	r.open, r.cancel = context.WithCancel(context.Background())
	return r
}

// put reports whether the server has taken conn.
func (r *returnedConns) put(conn net.Conn) bool {
	_ = conn.SetDeadline(time.Time{}) // if it has closed, the server will find out
	select {
	case r.conns <- conn:
		return true
	case <-r.open.Done():
		return false
	}
}

func (r *returnedConns) Accept() (net.Conn, error) {
	select {
	case conn := <-r.conns:
		return conn, nil
	case <-r.open.Done():
		return nil, net.ErrClosed
	}
}

func (r *returnedConns) Addr() net.Addr { return r.addr }

func (r *returnedConns) Close() error {
	r.cancel()
	return nil
}
