//go:build linux

package test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

// crowd runs n callers, each over and over, until stop. It counts their replies of 200.
func crowd(t *testing.T, a agent, n int, path string) (answered *atomic.Int64, stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	answered = new(atomic.Int64)
	var callers sync.WaitGroup
	for range n {
		callers.Go(func() {
			for ctx.Err() == nil {
				if resp, err := a.Open(ctx, http.MethodGet, path, nil); err == nil {
					if resp.StatusCode == http.StatusOK {
						answered.Add(1)
					}
					_, _ = io.Copy(io.Discard, resp.Body)
					_ = resp.Body.Close()
				}
			}
		})
	}
	return answered, func() { cancel(); callers.Wait() }
}

// publishBeside has an agent publish and read while another's crowd calls the same node. Each publish must get 201.
// The bound on their time is tight only with -long, which is for a quiet machine.
func publishBeside(t *testing.T, l *lab.Lab, callers int, path string) {
	peak := l.WatchMemory(0)
	answered, stop := crowd(t, agentOf(t, l, 0, 0), callers, path)
	defer stop()
	other := agentOf(t, l, 0, 1)
	var took []time.Duration
	for i, start := 0, time.Now(); i < 300 && time.Since(start) < 10*time.Second; i++ {
		began := time.Now()
		published := other.publish(observation(fmt.Sprint("beside ", i)))
		took = append(took, time.Since(began))
		same(t, "its own roots", get[object](other, "/v1/claims/"+published.ID+"/roots")["count"], any(1.0))
		time.Sleep(10 * time.Millisecond)
	}
	slices.Sort(took)
	p99, memory := took[len(took)*99/100], peak()
	t.Logf("beside %d callers (%d answers): p50 %v, p99 %v, %d MiB", callers, answered.Load(), took[len(took)/2], p99, memory>>20)
	if answered.Load() == 0 || memory > 1<<30 || p99 > sized(time.Second, 100*time.Millisecond) {
		t.Errorf("a p99 of %v in %d MiB", p99, memory>>20)
	}
}

func TestManyNewWatchesLeaveRoomForPublishes(t *testing.T) {
	l := lab.Up(t, lab.Plan{Nodes: 2, Agents: 2})
	agentOf(t, l, 0, 0).observeMany("watched ", 100_000)
	publishBeside(t, l, 500, "/v1/watch?min_count=1")
}

func TestManyReadersOfRootsLeaveRoomForPublishes(t *testing.T) {
	l := lab.Up(t, lab.Plan{Nodes: 2, Agents: 2})
	a := agentOf(t, l, 0, 0)
	roots := a.observeMany("root ", 100_000)
	var merges []httpapi.Request
	for i := range 1000 {
		parents := make([]string, 1000)
		for j := range parents {
			parents[j] = roots[(i*97+j*101)%len(roots)]
		}
		merges = append(merges, derivation(fmt.Sprint("merge ", i), parents...))
	}
	var ids []string
	for some := range slices.Chunk(merges, 100) {
		ids = append(ids, a.batchAs(httpapi.Stored, some...)...)
	}
	publishBeside(t, l, 200, "/v1/claims/"+a.publish(derivation("all", ids...)).ID+"/roots")
}

// stall sends the head of a request, and no more.
func stall(t *testing.T, a agent, request string, length int) net.Conn {
	conn, err := net.Dial("tcp", strings.TrimPrefix(a.Base, "http://"))
	must(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	_, err = fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n", request, a.Token, length)
	must(t, err)
	return conn
}

func TestOneAgents429sAreNotAnothers(t *testing.T) {
	l := lab.Up(t, lab.Plan{Nodes: 1, Agents: 3})
	agents := agentsOf(t, l, 0)
	for _, greedy := range agents[:2] {
		for size := 128 << 20; size > 0; size /= 2 {
			stall(t, greedy, "POST /v1/claims/batch", size)
			stall(t, greedy, "POST /v1/claims/batch", size)
			time.Sleep(5 * time.Millisecond)
		}
		for range 1024 {
			stall(t, greedy, "GET /v1/watch?min_count=1", 0)
		}
		eventually(t, "the greedy agent's own 429s", func() bool {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			feed, err := greedy.Stream(ctx, "/v1/feed", "")
			must(t, err)
			feed.Close()
			if feed.Code != http.StatusTooManyRequests {
				stall(t, greedy, "GET /v1/feed", 0) // in place of one that lost its place to this probe
				return false
			}
			return greedy.try(http.MethodPost, "/v1/claims", observation("greedy"), nil).Code == http.StatusTooManyRequests
		})
		other := agents[2]
		feed := other.stream(http.StatusOK, "/v1/feed", "")
		published := other.publish(observation("modest"))
		same(t, "its event", next[object](t, feed)["id"], any(published.ID))
		other.observeMany("batch ", 1000)
	}
}

func TestAHugeFieldNameCostsLittleMemory(t *testing.T) {
	l := lab.Up(t, lab.Plan{Nodes: 1})
	a, peak := agentOf(t, l, 0, 0), l.WatchMemory(0)
	name := strings.Repeat("n", 120<<20)
	send := func(before, after string) httpapi.Reply {
		body := io.MultiReader(strings.NewReader(before), strings.NewReader(name), strings.NewReader(after))
		reply, err := a.Raw(t.Context(), http.MethodPost, "/v1/claims/batch", body)
		must(t, err)
		return reply
	}
	wantProblem(t, send(`{"`, `":1}`), http.StatusUnprocessableEntity, "is not a field")
	reply := send(`{"claims":[{"`, `":1},{"kind":"observe","subject":"s","verdict":"v"}]}`)
	if text := string(reply.Body); !strings.Contains(text, `"refused"`) || !strings.Contains(text, `"stored"`) {
		t.Errorf("the huge item was not refused alone: %v", reply)
	}
	if memory := peak(); memory > 200<<20 {
		t.Errorf("the node took %d MiB", memory>>20)
	}
}

func TestManyRelaysOfTheLargestClaimCanBeListed(t *testing.T) {
	l := lab.Up(t, lab.Plan{Nodes: 1})
	a := agentOf(t, l, 0, 0)
	var evidence []object
	for i := range 64 {
		evidence = append(evidence, object{"uri": fmt.Sprintf("s3://%08187d", i)})
	}
	source := a.publish(object{"kind": "observe", "subject": "large", "verdict": "exploitable", "evidence": evidence})
	// One at a time, since a batch's reply would repeat the evidence for each.
	for range sized(200, 1000) {
		a.call(http.StatusCreated, http.MethodPost, "/v1/claims", relayOf(source.ID), nil)
	}
	listed := 0
	must(t, a.Pages(t.Context(), "/v1/claims?limit=1000&finding="+source.Finding, func(page httpapi.Page) { listed += len(page.Claims) }))
	same(t, "claims listed", listed, 1+sized(200, 1000))
}

func TestARunawayAgentIsSlowedAndNamed(t *testing.T) {
	l := lab.New(t, lab.Plan{Nodes: 1, Agents: 2})
	l.Set(0, "agent_bytes_per_second = 1000")
	l.Set(0, "agent_burst_bytes = 10_000")
	l.Start(0)
	l.AwaitReady(0)
	runaway, neighbour := agentOf(t, l, 0, 0), agentOf(t, l, 0, 1)
	runaway.observeMany("more than its burst ", 1000)
	wantProblem(t, runaway.try(http.MethodPost, "/v1/claims", observation("more"), nil), http.StatusTooManyRequests, "agent_bytes_per_second")
	neighbour.publish(observation("modest"))
	runaway.importBlocks(runaway.export()...)
	metrics := string(runaway.call(http.StatusOK, http.MethodGet, "/metrics", nil, nil).Body)
	for name, refusals := range map[string]int{runaway.name: 1, neighbour.name: 0} {
		if line := fmt.Sprintf("echomem_agent_throttled_total{agent=%q} %d\n", name, refusals); !strings.Contains(metrics, line) {
			t.Errorf("the metrics lack %s", line)
		}
	}
}
