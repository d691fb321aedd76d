package api

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"
)

func TestAStreamIsPaddedUnlessItsCallProvesToBeDirect(t *testing.T) {
	for headers, want := range map[string]bool{"TE: trailers\r\n": false, "": true, "TE: trailers\r\nVia: 1.1 proxy\r\n": true} {
		withPipedNode(t, func(t *testing.T, n *pipedNode) {
			ours, theirs := net.Pipe()
			defer func() { _ = ours.Close() }()
			n.conns <- theirs
			must(fmt.Fprintf(ours, "GET /v1/feed HTTP/1.1\r\nHost: node\r\n%sAuthorization: Bearer %s\r\n\r\n", headers, n.keys["ann"].Token))
			_ = ours.SetReadDeadline(time.Now().Add(2 * padAfter))
			body, _ := io.ReadAll(must(http.ReadResponse(bufio.NewReader(ours), nil)).Body) // it ends at the deadline
			equal(t, "padded", len(body) > padBytes, want)
		})
	}
}
