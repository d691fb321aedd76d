package api

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/httpserver"
)

func TestStrangersMakeRoomForAgentsAndEndNoStream(t *testing.T) {
	const limit = 4
	n, listener := enrolled(t).openOn(disktest.New()), must(Listen("127.0.0.1:0"))
	t.Cleanup(httpserver.Serve(listener, httpserver.Config{Handler: n.server, Connections: limit, Log: n.server.Log}))
	ann := client.New("http://"+listener.Addr().String(), n.keys["ann"].Token, client.RetryFor(0))
	open := func(request string) net.Conn {
		conn := must(net.Dial("tcp", listener.Addr().String()))
		t.Cleanup(func() { _ = conn.Close() })
		deadline, _ := soon(t).Deadline()
		_ = conn.SetDeadline(deadline)
		must(io.WriteString(conn, request))
		must(conn.Read(make([]byte, 1))) // so its handler has begun
		return conn
	}
	feed := open(fmt.Sprintf("GET /v1/feed HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\n\r\n", n.keys["ann"].Token))
	for range 3 * limit {
		open("POST /v1/claims HTTP/1.1\r\nHost: node\r\nContent-Length: 1\r\n\r\n")
	}
	id := n.publish(ann, observe("s", "v")).ID
	for seen := ""; !strings.Contains(seen, id); {
		more := make([]byte, 1024)
		seen += string(more[:must(feed.Read(more))])
	}
}
