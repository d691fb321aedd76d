package client_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tallowreach.example/echomem/client"
)

// piped returns a client on a simulated clock, whose every connection is served by node and has no buffers.
func piped(t *testing.T, scheme string, node func(net.Conn)) *client.Client {
	transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
		ours, theirs := net.Pipe()
		t.Cleanup(func() { _ = theirs.Close() })
		go node(theirs)
		return ours, nil
	}}
	return client.New(scheme+"://node", "token", client.RetryFor(0), client.HTTPClient(&http.Client{Transport: transport}))
}

func TestANodeThatFreezesAtAnyStageIsATimeOut(t *testing.T) {
	frozenAfter := func(reply string) func(net.Conn) {
		return func(conn net.Conn) {
			if request, err := http.ReadRequest(bufio.NewReader(conn)); err == nil {
				_, _ = io.Copy(io.Discard, request.Body)
				_, _ = io.WriteString(conn, reply)
			}
		}
	}
	stages := []struct {
		name, scheme string
		node         func(net.Conn)
	}{
		{"the handshake", "https", func(net.Conn) {}},
		{"the request", "http", func(conn net.Conn) { _, _ = conn.Read(make([]byte, 20)) }},
		{"the reply's start", "http", frozenAfter("")},
		{"the reply", "http", frozenAfter("HTTP/1.1 200 OK\r\nContent-Length: 99\r\n\r\n{")},
		{"a refusal", "http", frozenAfter("HTTP/1.1 503 No\r\nContent-Length: 99\r\n\r\n{")},
	}
	ctx := context.Background()
	calls := map[string]func(*client.Client) error{
		"a read":             func(c *client.Client) error { _, err := c.Status(ctx); return err },
		"an undated publish": func(c *client.Client) error { _, err := c.Publish(ctx, observation); return err },
		"a publish": func(c *client.Client) error {
			_, err := c.Publish(ctx, client.Request{Kind: client.Observe, DefaultAt: time.Now(), Body: strings.Repeat("b", 60_000)})
			return err
		},
		"a stream":  func(c *client.Client) error { _, err := c.Feed(ctx, ""); return err },
		"an export": func(c *client.Client) error { return c.Export(ctx, io.Discard) },
		"an import": func(c *client.Client) error { _, err := c.ImportPiece(ctx, []byte("{}\n")); return err },
	}
	for _, stage := range stages {
		for name, call := range calls {
			synctest.Test(t, func(t *testing.T) {
				began := time.Now()
				err := call(piped(t, stage.scheme, stage.node))
				if waited := time.Since(began); waited > time.Minute || !client.Temporary(err) && !strings.Contains(fmt.Sprint(err), "silent") {
					t.Errorf("%s, frozen in %s: %v after %v", name, stage.name, err, waited)
				}
			})
		}
	}
}

// dawdler takes 10 s over each read and write.
type dawdler struct{ io.ReadWriter }

func (d dawdler) Read(p []byte) (int, error) {
	time.Sleep(10 * time.Second)
	return d.ReadWriter.Read(p)
}
func (d dawdler) Write(p []byte) (int, error) {
	time.Sleep(10 * time.Second)
	return d.ReadWriter.Write(p)
}

func TestASlowTransferIsNoTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := piped(t, "http", func(conn net.Conn) {
			slow := dawdler{conn}
			if request, err := http.ReadRequest(bufio.NewReaderSize(slow, 64<<10)); err == nil {
				_, _ = io.Copy(io.Discard, request.Body)
			}
			_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\nContent-Length: 30\r\nEchomem-Lines: 10\r\n\r\n")
			for range 10 {
				_, _ = io.WriteString(slow, "{}\n")
			}
		})
		began, answers := time.Now(), 0
		err := c.Import(t.Context(), strings.NewReader(strings.Repeat("x", 200_000)), func(client.ImportResult) error {
			answers++
			time.Sleep(2 * time.Minute) // the caller's own time is not the node's
			return nil
		})
		if err != nil || answers != 10 {
			t.Errorf("%d answers and %v, after %v", answers, err, time.Since(began))
		}
	})
}

// The whole request is in buffers on the way, so only the node can tell that it is still moving.
func TestAnUploadThatTheNodeSaysIsArrivingIsNoTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := piped(t, "http", func(conn net.Conn) {
			request, err := http.ReadRequest(bufio.NewReader(conn))
			if err != nil || request.Header.Get("Echomem-Progress") != "true" || request.Header.Get("Echomem-Progress-If") != "direct" || request.Header.Get("Te") != "trailers" {
				return
			}
			_, _ = io.Copy(io.Discard, request.Body)
			for range 20 {
				time.Sleep(15 * time.Second)
				_, _ = io.WriteString(conn, "HTTP/1.1 100 Continue\r\n\r\n")
			}
			_, _ = io.WriteString(conn, "HTTP/1.1 201 Created\r\nContent-Length: 2\r\n\r\n{}")
		})
		if _, err := c.Publish(t.Context(), client.Request{Kind: client.Observe, DefaultAt: time.Now(), Body: strings.Repeat("b", 60_000)}); err != nil {
			t.Error(err)
		}
	})
}
