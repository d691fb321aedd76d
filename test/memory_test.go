//go:build linux

package test

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tallowreach.example/echomem/test/lab"
)

// flood has an agent make a call so many times at once, and read no more than the start of each reply.
// It returns once all have started or, since some wait for others to be read, after a while.
func flood(t *testing.T, a agent, calls int, request, body string) (end func()) {
	head := fmt.Sprintf("%s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n", request, a.Token, len(body))
	conns, started := make([]net.Conn, calls), make(chan bool, calls)
	for i := range conns {
		conn, err := net.Dial("tcp", strings.TrimPrefix(a.Base, "http://"))
		must(t, err)
		must(t, conn.(*net.TCPConn).SetReadBuffer(4096))
		conns[i] = conn
	}
	var callers sync.WaitGroup
	for _, conn := range conns {
		callers.Go(func() {
			_, _ = io.Copy(conn, io.MultiReader(strings.NewReader(head), strings.NewReader(body))) // the node may refuse it half way
			_, _ = conn.Read(make([]byte, 1024))
			if strings.Contains(request, "watch") { // past its headers
				_, _ = conn.Read(make([]byte, 1))
			}
			started <- true
		})
	}
	for waiting, enough := calls, time.After(2*time.Second); waiting > 0; waiting-- {
		select {
		case <-started:
		case <-enough:
			waiting = 0
		}
	}
	return func() {
		for _, conn := range conns {
			_ = conn.Close()
		}
		callers.Wait()
	}
}

// Every operation of the API's own document is flooded, so a new one cannot be left out. A slow machine only lowers the peak.
func TestNoCallTakesANodePastItsMemory(t *testing.T) {
	const most = 1 << 30
	l := lab.Up(t, lab.Plan{Nodes: 1, Agents: 2})
	a, other := agentOf(t, l, 0, 0), agentOf(t, l, 0, 1)
	escaped := strings.Repeat("\x01", 64<<10)
	var evidence []object
	for i := range 64 {
		evidence = append(evidence, object{"uri": fmt.Sprintf("s3://%08187d", i)})
	}
	largest := object{"kind": "observe", "subject": "large", "body": escaped, "evidence": evidence}
	source := a.publish(largest)
	for i := range 70 {
		a.publish(object{"kind": "observe", "subject": "large", "body": fmt.Sprintf("%03d", i) + escaped[3:]})
		a.publish(largest)
	}
	text := func(value any) string {
		encoded, err := json.Marshal(value)
		must(t, err)
		return string(encoded)
	}
	batch := func(n int, item any) string { return text(object{"claims": slices.Repeat([]any{item}, n)}) }
	type load struct {
		calls       int
		query, body string
	}
	loads := map[string][]load{
		"POST /v1/claims": {
			{2500, "", text(relayOf(source.ID))}, {2500, "?missing=refuse", text(relayOf(source.ID))}, {100, "", text(largest)},
			{2500, "", text(object{"kind": "retract", "parents": []string{source.ID}})},
		},
		"POST /v1/claims/batch": {
			{2500, "", batch(1, relayOf(source.ID))}, {4, "", batch(135, largest)},
			{70, "", batch(1000, object{"kind": "observe", "finding": source.Finding})},
		},
		"POST /v1/records":       {{16, "", text(object{"records": []string{strings.Repeat("A", 15<<20)}})}},
		"POST /v1/blocks":        {{16, "", strings.Repeat(text(a.export()[0])+"\n", 20)}},
		"GET /v1/watch":          {{1024, "?min_count=1", ""}},
		"GET /v1/findings":       {{1024, "", ""}, {1024, "?subject=large", ""}},
		"GET /v1/compare":        {{1024, "?a=" + source.ID + "&b=" + source.ID, ""}},
		"GET /v1/preview/revoke": {{1024, "?agent=" + a.name, ""}},
		"GET /v1/preview/retain": {{1024, "?claims=1", ""}},
		"GET /v1/preview/void":   {{1024, "?since=2000-01-01T00:00:00Z&until=2100-01-01T00:00:00Z&agent=" + a.name, ""}},
	}
	var requests []string
	for path, methods := range get[struct{ Paths map[string]object }](a, "/openapi.json").Paths {
		for method := range methods {
			requests = append(requests, strings.ToUpper(method)+" "+path)
		}
	}
	ids := strings.NewReplacer("claims/{id}", "claims/"+source.ID, "{id}", source.Finding)
	for _, request := range sorted(requests...) { // the reads come first, while the store is the same on every run
		if loads[request] == nil {
			loads[request] = []load{{calls: 1024}}
		}
		for _, load := range loads[request] {
			peak, began := l.WatchMemory(0), time.Now()
			end := flood(t, a, load.calls, ids.Replace(request)+load.query, load.body)
			other.call(http.StatusOK, http.MethodGet, "/v1/claims/"+source.ID, nil, nil)
			eventually(t, "another agent's publish", func() bool { // the lab's window refuses all agents alike
				return other.try(http.MethodPost, "/v1/claims", relayOf(source.ID), nil).Code == http.StatusCreated
			})
			end()
			memory := peak()
			t.Logf("%d of %s%.20s: %d MiB, %v", load.calls, request, load.query, memory>>20, time.Since(began).Round(time.Millisecond))
			if memory > most {
				t.Fatalf("that is over %d MiB", most>>20)
			}
		}
	}
}
