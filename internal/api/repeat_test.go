package api

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/httpserver"
	"tallowreach.example/echomem/internal/mesh"
)

// floodedMesh refuses every publish, and its coverage is lag old.
type floodedMesh struct {
	*fakeMesh
	lag    time.Duration
	offers atomic.Int64
}

func (*floodedMesh) Sheds(string) bool { return true }

func (m *floodedMesh) Admit(context.Context, string, int) mesh.Pass {
	m.offers.Add(1)
	return nil
}

func (m *floodedMesh) Status() mesh.Status {
	status := m.fakeMesh.Status()
	status.SyncedAt = status.SyncedAt.Add(-m.lag)
	return status
}

func TestA429IsRepeatedOnlyWhileItsCoverageLasts(t *testing.T) {
	const requests = 50
	for lag, repeats := range map[time.Duration]bool{0: true, 4990 * time.Millisecond: false} {
		n, listener := enrolled(t).openOn(disktest.New()), must(Listen("127.0.0.1:0"))
		flooded := &floodedMesh{fakeMesh: n.mesh, lag: lag}
		n.server.Mesh = flooded
		t.Cleanup(httpserver.Serve(listener, httpserver.Config{Handler: n.server, Busiest: PublishPath, Connections: 4, Log: n.server.Log}))
		conn := must(net.Dial("tcp", listener.Addr().String()))
		t.Cleanup(func() { _ = conn.Close() })
		in := bufio.NewReader(conn)
		for range requests {
			must(fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nContent-Length: 2\r\n\r\n{}", PublishPath, n.keys["ann"].Token))
			wantProblem(t, replyOf(must(http.ReadResponse(in, nil))), 429, "")
		}
		equal(t, fmt.Sprint("some were repeated at a lag of ", lag), flooded.offers.Load() < requests, repeats)
	}
}
