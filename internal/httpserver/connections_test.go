package httpserver

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"
)

func TestPastTheLimitIdleConnectionsGoAndBusyOnesStay(t *testing.T) {
	entered, release := make(chan struct{}), make(chan struct{})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		defer Keep(r.Context())()
		entered <- struct{}{}
		<-release
	}))
	open := newConnections(3)
	server.Config.ConnState, server.Config.ConnContext = open.track, open.withHistory
	server.Start()
	t.Cleanup(server.Close)
	dial := func() net.Conn {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		_ = conn.SetDeadline(time.Now().Add(20 * time.Second))
		return conn
	}
	busy := func() net.Conn {
		conn := dial()
		_, _ = fmt.Fprint(conn, "GET / HTTP/1.1\r\nHost: node\r\n\r\n")
		<-entered
		return conn
	}
	wantClosed := func(what string, conn net.Conn) {
		if _, err := conn.Read(make([]byte, 1)); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%s is open: %v", what, err)
		}
	}

	first := busy()
	older, newer := dial(), dial()
	second := busy()
	wantClosed("the older idle connection", older)
	third := busy()
	wantClosed("the newer idle connection", newer)
	wantClosed("a newcomer among busy ones", dial())

	close(release)
	for _, conn := range []net.Conn{first, second, third} {
		reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil {
			t.Fatal(err)
		}
		_ = reply.Body.Close()
	}
}
