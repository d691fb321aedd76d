package httpserver

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // the second empties the pools
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// servePipes returns a way to send a request on a new connection. Those for /wait are answered only as their callers leave.
func servePipes(t *testing.T) (send func(text string) net.Conn) {
	listener := newReturnedConns(&net.TCPAddr{})
	t.Cleanup(Serve(listener, Config{Connections: mostConnections, Log: slog.New(slog.DiscardHandler), Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		if r.URL.Path == "/wait" {
			<-r.Context().Done()
		}
	})}))
	return func(text string) net.Conn {
		ours, theirs := net.Pipe()
		listener.put(theirs)
		bytes := []byte(text)
		go func() { _, _ = ours.Write(bytes) }()
		synctest.Wait()
		return ours
	}
}

func statusOn(t *testing.T, conn net.Conn) int {
	reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		t.Fatal(err)
	}
	_ = reply.Body.Close()
	return reply.StatusCode
}

func TestLongHeadsHoldNoMoreThanTheirBudget(t *testing.T) {
	pad := strings.Repeat("p", 60_000)
	var fields strings.Builder
	for i := range 2000 {
		fmt.Fprintf(&fields, "f%d:\r\n", i)
	}
	long := "GET / HTTP/1.1\r\nHost: h\r\nPad: " + pad + "\r\n\r\n"
	for name, head := range map[string]string{
		"a long field": "GET /wait HTTP/1.1\r\nHost: h\r\nPad: " + pad + "\r\n\r\n",
		"many fields":  "GET /wait HTTP/1.1\r\nHost: h\r\n" + fields.String() + "\r\n",
		"unfinished":   "GET /wait HTTP/1.1\r\nHost: h\r\nPad: " + pad + "\r\nMore: ",
		"a second":     "GET / HTTP/1.1\r\nHost: h\r\n\r\nGET /wait HTTP/1.1\r\nHost: h\r\nPad: " + pad + "\r\n\r\n",
		"answered":     "GET /?" + pad + " HTTP/1.1\r\nHost: h\r\n\r\n",
	} {
		synctest.Test(t, func(t *testing.T) {
			send, before := servePipes(t), liveBytes()
			var conns []net.Conn
			var refused atomic.Bool
			for range 2000 {
				conn := send(head)
				conns = append(conns, conn)
				go func() {
					if replies, _ := io.ReadAll(conn); strings.HasSuffix(string(replies), noRoom) {
						refused.Store(true)
					}
				}()
				synctest.Wait()
			}
			time.Sleep(2 * lingering)
			if held := liveBytes() - before; held > 3*longHeads {
				t.Errorf("%s: they hold %d MiB", name, held>>20)
			}
			if got := statusOn(t, send(post("", strings.Repeat("\n", 100_000)))); got != http.StatusOK {
				t.Errorf("%s: a short head beside them got %d", name, got)
			}
			if refused.Load() == (name == "answered") {
				t.Errorf("%s: that some were refused is %t", name, refused.Load())
			}
			for _, conn := range conns {
				_ = conn.Close()
			}
			time.Sleep(2 * lingering)
			if got := statusOn(t, send(long)); got != http.StatusOK {
				t.Errorf("%s: a long head after them got %d", name, got)
			}
		})
	}
}

func TestAPlainRequestToATLSAddressIsToldSo(t *testing.T) {
	listener := newReturnedConns(&net.TCPAddr{})
	defer Serve(tls.NewListener(listener, new(tls.Config)), Config{Connections: 1, Log: slog.New(slog.DiscardHandler)})()
	ours, theirs := net.Pipe()
	defer func() { _ = ours.Close() }()
	listener.put(theirs)
	_, _ = io.WriteString(ours, post("", "x"))
	if got := statusOn(t, ours); got != http.StatusBadRequest {
		t.Errorf("it got %d", got)
	}
}
