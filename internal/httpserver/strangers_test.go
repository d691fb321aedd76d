package httpserver

import (
	"bufio"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"
)

func TestStalledRequestsOfStrangersKeepNobodyOut(t *testing.T) {
	const limit = 3
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	entered := make(chan struct{}, 1)
	t.Cleanup(Serve(listener, Config{Connections: limit, Log: slog.New(slog.DiscardHandler), Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/known" {
			defer Keep(r.Context())()
		}
		entered <- struct{}{}
		_, _ = r.Body.Read(make([]byte, 1))
	})}))
	stall := func(path string) net.Conn {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		_, _ = fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: node\r\nContent-Length: 1\r\n\r\n", path)
		select {
		case <-entered:
		case <-time.After(20 * time.Second):
			t.Fatalf("a request for %s was not let in", path)
		}
		return conn
	}
	early := stall("/known")
	for range 3 * limit {
		stall("/stranger")
	}
	for _, conn := range []net.Conn{early, stall("/known")} {
		_, _ = fmt.Fprint(conn, "x")
		reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil {
			t.Fatal(err)
		}
		_ = reply.Body.Close()
	}
}

func TestAConnectionIsKeptInItsSecondLane(t *testing.T) {
	const limit = 3
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	entered := make(chan struct{}, 1)
	t.Cleanup(Serve(listener, Config{Busiest: "/p", Connections: limit, Log: slog.New(slog.DiscardHandler), Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer Keep(r.Context())()
		entered <- struct{}{}
		_, _ = r.Body.Read(make([]byte, 1))
		w.Header().Set("Content-Length", "0")
		w.WriteHeader(http.StatusCreated)
	})}))
	dial := func() net.Conn {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		_ = conn.SetDeadline(time.Now().Add(20 * time.Second))
		return conn
	}
	call := func(conn net.Conn, text string) {
		t.Helper()
		_, _ = fmt.Fprint(conn, text)
		if len(replies(conn, 1)) == 0 {
			t.Fatalf("no reply to %q", text)
		}
		<-entered
	}
	publish, read := post("", "x"), "GET /p HTTP/1.1\r\nHost: h\r\n\r\n"
	known := dial()
	for _, text := range []string{publish, publish, read, publish, publish} {
		call(known, text)
	}
	_, _ = fmt.Fprint(known, publish[:len(publish)-1])
	<-entered
	for range 3 * limit {
		call(dial(), read)
	}
	_, _ = fmt.Fprint(known, "x")
	if len(replies(known, 1)) == 0 {
		t.Error("the kept connection was closed to make room")
	}
}
