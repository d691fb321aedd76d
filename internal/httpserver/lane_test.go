package httpserver

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// echo answers with what it was sent, and counts the requests that came by a lane.
type echo struct {
	inLane  atomic.Int64
	server  atomic.Pointer[server]
	entered chan struct{} // if set, a body of "wait" is announced here, and answered 100 ms later
	repeats func() bool   // says when the reply to a body of "repeat" applies again
}

func (e *echo) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if _, is := w.(*reply); is {
		e.inLane.Add(1)
		e.server.Store(r.Context().Value(http.ServerContextKey).(*http.Server).Handler.(*server))
	}
	if r.Header.Get("Hurry") != "" {
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(50 * time.Millisecond))
	}
	body, err := io.ReadAll(r.Body)
	switch string(body) {
	case "abort":
		panic(http.ErrAbortHandler)
	case "repeat":
		Repeat(w, e.repeats)
	case "wait":
		e.entered <- struct{}{}
		time.Sleep(100 * time.Millisecond)
	}
	text := fmt.Sprintf("%s %s %s %q %d %q %t", r.Method, r.URL, r.Host, r.Header["Token"], r.ContentLength, body, err == nil)
	w.Header().Set("Content-Type", "text/plain")
	w.Header().Set("Content-Length", strconv.Itoa(len(text)))
	w.WriteHeader(http.StatusCreated)
	_, _ = io.WriteString(w, text)
}

func start(t *testing.T, e *echo, busiest string, connections int) (dial func() *net.TCPConn, stop func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	stop = Serve(listener, Config{Handler: e, Busiest: busiest, Connections: connections, Log: slog.New(slog.DiscardHandler)})
	t.Cleanup(stop)
	return func() *net.TCPConn {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		_ = conn.SetDeadline(time.Now().Add(20 * time.Second))
		return conn.(*net.TCPConn)
	}, stop
}

func post(fields, body string) string {
	return fmt.Sprintf("POST /p HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n%s\r\n%s", len(body), fields, body)
}

// replies reads up to n, and stops when the connection ends.
func replies(conn net.Conn, n int) (all []string) {
	for in := bufio.NewReader(conn); len(all) < n; {
		response, err := http.ReadResponse(in, nil)
		if err != nil {
			break
		}
		body, _ := io.ReadAll(response.Body)
		all = append(all, fmt.Sprintf("%s %s %t %s", response.Status, response.Header.Get("Content-Type"), response.Header.Get("Date") != "", body))
	}
	return all
}

func TestALaneAnswersAsNetHTTPDoes(t *testing.T) {
	laned := new(echo)
	dialLaned, _ := start(t, laned, "/p", 100)
	dialPlain, _ := start(t, new(echo), "", 100)
	odd := []string{
		"GET /p HTTP/1.1\r\nHost: h\r\n\r\n",
		"POST /p?q HTTP/1.1\r\nHost: h\r\nContent-Length: 1\r\n\r\nx",
		"POST /p HTTP/1.1\r\nHost: other\r\ncontent-length: 2\r\n\r\nxy",
		"POST /p HTTP/1.1\r\nHost: h\r\ncontent-length: 02\r\n\r\nxy",
		"POST /p HTTP/1.1\nHost: h\nContent-Length: 1\n\nx",
		"POST /p HTTP/1.1\r\nHost: h\r\nContent-Length: 5\n\n\r\n\r\nx",
		"POST /p HTTP/1.1\r\nHost: h\r\nContent-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\n\r\n",
		"POST /p HTTP/1.1\r\nHost: h\r\nContent-Length: 1\r\nContent-Length: 1\r\n\r\nx",
		"\r\n" + post("", "after a blank line"),
		post("", ""),
		post("Token: "+strings.Repeat("long", 2000)+"\r\n", "x"),
	}
	last := []string{ // each ends the connection
		"",
		"POST /p HTTP/1.1\r\nContent-Length: 1\r\n\r\nx",
		"POST /p HTTP/1.1\r\nHost: h h\r\nContent-Length: 1\r\n\r\nx",
		"POST /p HTTP/1.0\r\nHost: h\r\nContent-Length: 1\r\n\r\nx",
		"POST /p HTTP/1.1\r\nHost: h\r\nContent-Length: +1\r\n\r\nx",
		"POST /p HTTP/1.1\r\nHost: h\r\nContent-Length: 2\r\nContent-Length: 1\r\n\r\nxy",
		"POST /p HTTP/1.1\r\nHost: h\r\nContent-Length: 9\r\n\r\nshort",
		"POST /p HTTP/1.1\r\nHost: h\r\nContent-Le",
		post("Token : x\r\n", "x"), post("Token: \x01\r\n", "x"), post("Expect: much\r\n", "x"),
		post("Connection: close\r\n", "x"), post("", "abort"),
	}
	plain := rapid.Custom(func(t *rapid.T) string {
		return post(rapid.SampledFrom([]string{"", "Token: a\r\n", "Token: b\r\n"}).Draw(t, "fields"), strings.Repeat("x", rapid.IntRange(1, 9000).Draw(t, "length")))
	})
	scripts := 0 // fewer with -short
	rapid.Check(t, func(t *rapid.T) {
		scripts++
		script := post("", "1") + post("", "2") +
			strings.Join(rapid.SliceOfN(rapid.OneOf(plain, plain, rapid.SampledFrom(odd)), 0, 12).Draw(t, "requests"), "") +
			rapid.SampledFrom(last).Draw(t, "last")
		var answers [2]string
		for i, conn := range []*net.TCPConn{dialLaned(), dialPlain()} {
			go func() {
				_, _ = io.WriteString(conn, script)
				_ = conn.CloseWrite()
			}()
			answers[i] = strings.Join(replies(conn, 100), "\n")
			_ = conn.Close()
		}
		if answers[0] != answers[1] {
			t.Fatalf("with lanes:\n%.3000s\nwithout:\n%.3000s", answers[0], answers[1])
		}
	})
	if n := laned.inLane.Load(); int(n) < scripts*3/2 {
		t.Errorf("only %d requests came by a lane", n)
	}
}

// enterLane returns a connection that is idle in a lane.
func enterLane(t *testing.T, e *echo, conn *net.TCPConn) *net.TCPConn {
	before := e.inLane.Load()
	for range 3 {
		_, _ = io.WriteString(conn, post("", "x"))
		replies(conn, 1)
	}
	if n := e.inLane.Load() - before; n != 2 {
		t.Fatalf("%d of three requests came by a lane", n)
	}
	// The server counts a connection as idle only after it has sent the reply.
	for began := time.Now(); !isIdle(&e.server.Load().lanes, conn); time.Sleep(time.Millisecond) {
		if time.Since(began) > 20*time.Second {
			t.Fatal("the lane never counted as idle")
		}
	}
	return conn
}

func isIdle(all *lanes, caller net.Conn) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	for conn, idle := range all.idle {
		if conn.RemoteAddr().String() == caller.LocalAddr().String() {
			return idle
		}
	}
	return false
}

func TestALaneKeepsItsHandlersDeadline(t *testing.T) {
	e := new(echo)
	dial, _ := start(t, e, "/p", 100)
	conn := enterLane(t, e, dial())
	_, _ = io.WriteString(conn, strings.TrimSuffix(post("Hurry: yes\r\n", "stalls"), "lls"))
	if got := replies(conn, 2); len(got) != 1 || !strings.HasSuffix(got[0], `"sta" false`) {
		t.Errorf("got %q", got)
	}
}

func TestAnIdleLaneGivesWayToANewcomer(t *testing.T) {
	e := new(echo)
	dial, _ := start(t, e, "/p", 2)
	oldest := enterLane(t, e, dial())
	enterLane(t, e, dial())
	enterLane(t, e, dial())
	if _, err := oldest.Read(make([]byte, 1)); err != io.EOF {
		t.Errorf("the oldest connection: %v", err)
	}
}

func TestStoppingLetsALaneFinishItsRequest(t *testing.T) {
	e := &echo{entered: make(chan struct{})}
	dial, stop := start(t, e, "/p", 100)
	idle, busy := enterLane(t, e, dial()), enterLane(t, e, dial())
	_, _ = io.WriteString(busy, post("", "wait"))
	<-e.entered
	stop()
	_ = busy.SetDeadline(time.Now().Add(50 * time.Millisecond)) // less than the handler takes
	if got := replies(busy, 2); len(got) != 1 {
		t.Errorf("got %q", got)
	}
	if _, err := idle.Read(make([]byte, 1)); err != io.EOF {
		t.Errorf("the idle connection: %v", err)
	}
}
