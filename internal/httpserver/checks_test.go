package httpserver

import (
	"bytes"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"testing"
)

func TestATCPHealthCheckLogsNothing(t *testing.T) {
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = plain.Close() }()
	var logged bytes.Buffer
	listener := &meteredListener{Listener: tls.NewListener(plain, &tls.Config{}), log: slog.New(slog.NewTextHandler(&logged, nil))}
	for _, c := range []struct {
		says   string
		linger int // 0 resets
	}{{"", -1}, {"", 0}, {"GET / HTTP/1.1\r\n\r\n", -1}} {
		caller, err := net.DialTCP("tcp", nil, plain.Addr().(*net.TCPAddr))
		if err != nil {
			t.Fatal(err)
		}
		conn, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		_, _ = io.WriteString(caller, c.says)
		_ = caller.SetLinger(c.linger)
		_ = caller.Close()
		_, _ = io.ReadAll(conn)
		_ = conn.Close()
		if (logged.Len() > 0) != (c.says != "") {
			t.Fatalf("after %+v the log has %q", c, &logged)
		}
	}
}
