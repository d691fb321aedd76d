package client_test

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tallowreach.example/echomem/client"
)

func TestAFrozenNodeHoldsACallForOneTimeOutAndTheTimeForRetries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := piped(t, "http", func(conn net.Conn) { _, _ = io.Copy(io.Discard, conn) }).With(client.RetryFor(client.DefaultRetryFor))
		for name, call := range map[string]func() error{
			"a read":    func() error { _, err := c.Status(t.Context()); return err },
			"a publish": func() error { _, err := c.Publish(t.Context(), observation); return err },
			"a stream":  func() error { _, err := c.Feed(t.Context(), ""); return err },
			"an export": func() error { return c.Export(t.Context(), io.Discard) },
			"an import": func() error { _, err := c.ImportPiece(t.Context(), make([]byte, 1<<20)); return err },
		} {
			began := time.Now()
			if err := call(); !client.Temporary(err) || time.Since(began) > time.Minute+client.DefaultRetryFor {
				t.Errorf("%s: %v after %v", name, err, time.Since(began))
			}
		}
	})
}

func TestACallOutlastsOneDeadConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var connections atomic.Int32
		c := piped(t, "http", func(conn net.Conn) {
			if _, err := http.ReadRequest(bufio.NewReader(conn)); err == nil && connections.Add(1) > 1 {
				_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{")
				time.Sleep(2 * client.DefaultRetryFor) // a reply that has begun has all its time
				_, _ = io.WriteString(conn, "}")
			}
		})
		if _, err := c.With(client.RetryFor(client.DefaultRetryFor)).Status(t.Context()); err != nil {
			t.Error(err)
		}
	})
}
