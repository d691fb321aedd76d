package client

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestADeadHTTP2ConnectionIsNotUsedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dialled atomic.Int32
		transport := defaultHTTP.Transport.(*http.Transport).Clone()
		transport.Protocols, transport.TLSNextProto = new(http.Protocols), nil
		transport.Protocols.SetUnencryptedHTTP2(true)
		transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
			dialled.Add(1)
			ours, theirs := net.Pipe()
			t.Cleanup(func() { _ = theirs.Close() })
			go func() { _, _ = io.Copy(io.Discard, theirs) }()
			return ours, nil
		}
		c := New("http://node", "token", RetryFor(0), HTTPClient(&http.Client{Transport: transport}))
		for range 2 {
			if _, err := c.Status(t.Context()); !Temporary(err) {
				t.Errorf("got %v", err)
			}
		}
		if dialled.Load() != 2 {
			t.Errorf("two attempts had %d connections", dialled.Load())
		}
	})
}
