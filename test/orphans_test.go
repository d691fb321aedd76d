//go:build linux

package test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

const orphanMemory = 256 << 20

func TestAPendingClaim(t *testing.T) {
	l, agents := oneNode(t)
	a := agents[0]
	root, relays, ids := withheldChain(a, a, 2)
	claims := l.Status(0).Claims
	wantProblem(t, a.try(http.MethodPost, "/v1/claims?missing=refuse", relays[0], nil), http.StatusConflict, ids[0])
	a.call(http.StatusNotFound, http.MethodGet, "/v1/claims/"+ids[1], nil, nil)

	orphan := a.publishAs(httpapi.Pending, relays[0])
	same(t, "id, missing, count and finding", []any{orphan.ID, orphan.Missing, orphan.Count == nil, orphan.Finding}, []any{ids[1], ids[:1], true, ""})
	a.publishAs(httpapi.Pending, relays[0])
	wantProblem(t, a.try(http.MethodPost, "/v1/claims?missing=refuse", relays[1], nil), http.StatusConflict)
	held := agents[1].publish(observation("held"))
	merge := agents[2].publishAs(httpapi.Pending, derivation("held", held.ID, orphan.ID))

	l.Kill(0)
	l.Start(0)
	l.AwaitReady(0)
	var shown httpapi.Claim
	a.call(http.StatusAccepted, http.MethodGet, "/v1/claims/"+orphan.ID, nil, &shown)
	same(t, "status and missing", []any{shown.Status, shown.Missing}, []any{httpapi.Pending, ids[:1]})
	same(t, "the pool", a.claimIDs("status", "pending"), sorted(orphan.ID, merge.ID))
	same(t, "claims and pending", []int{l.Status(0).Claims, l.Status(0).Pending}, []int{claims + 1, 2})
	f := a.finding(held.Finding)
	same(t, "a finding that a pending claim states", []int{f.Count, f.Cited, f.Claims}, []int{1, 1, 1})
	if reply := a.try(http.MethodGet, "/v1/claims/"+merge.ID+"/roots", nil, nil); reply.Code == http.StatusOK {
		t.Errorf("roots of a pending claim: %v", reply)
	}

	a.publish(root)
	l.Await("released", func(s httpapi.Status) bool { return s.Pending == 0 }, 0)
	same(t, "count", a.count(merge.ID), 2)
	same(t, "parents", a.claim(orphan.ID).Parents, ids[:1])
	same(t, "a retry", a.publish(relays[0]).ID, orphan.ID)
}

// Orphans wait through a crash in bounded memory, and one root then frees them all.
func TestManyOrphans(t *testing.T) {
	t.Parallel()
	for name, arrange := range map[string]func(relays []httpapi.Request){
		"chain-tip-first":  slices.Reverse[[]httpapi.Request],
		"chain-root-first": func([]httpapi.Request) {},
		"one-parent": func(relays []httpapi.Request) {
			for i := range relays {
				relays[i].Parents, relays[i].At = relays[0].Parents, time.UnixMicro(1.7e15-int64(i)).Format(time.RFC3339Nano)
			}
		},
	} {
		t.Run(name, func(t *testing.T) { testManyOrphans(t, sized(20_000, 800_000), arrange) })
	}
}

func testManyOrphans(t *testing.T, n int, arrange func([]httpapi.Request)) {
	l := lab.Up(t, lab.Plan{Nodes: 2})
	a, observer := agentOf(t, l, 0, 0), agentOf(t, l, 1, 0)
	root, relays, _ := withheldChain(observer, a, n)
	arrange(relays)
	var ids []string
	var memory []int64
	for _, half := range [][]httpapi.Request{relays[:n/2], relays[n/2:]} {
		peak := l.WatchMemory(0)
		ids = append(ids, a.batchAs(httpapi.Pending, half...)...)
		memory = append(memory, peak()>>20)
		l.Kill(0)
		l.Start(0)
		l.AwaitReady(0)
		same(t, "pending after a crash", l.Status(0).Pending, len(ids))
	}

	peak, served := l.WatchMemory(0), keepPublishing(agentOf(t, l, 0, 1))
	began, cpu := time.Now(), l.CPU(0)
	finding := observer.publish(root).Finding
	l.Await("released", func(s httpapi.Status) bool { return s.State == httpapi.Ready && s.Pending == 0 }, 0)
	released, slowest := time.Since(began), served()
	memory = append(memory, peak()>>20)
	t.Logf("%d orphans: peak MiB %v (two halves, release); released in %v, with %v of CPU; slowest publish meanwhile %v",
		n, memory, released, l.CPU(0)-cpu, slowest)
	if slices.Max(memory)<<20 > orphanMemory {
		t.Errorf("private memory reached %d MiB", slices.Max(memory))
	}

	l.AwaitAgreed(0, 1)
	for _, reader := range []agent{a, observer} {
		f := reader.finding(finding)
		same(t, "count, cited and claims", []int{f.Count, f.Cited, f.Claims}, []int{1, 1, n + 1})
		same(t, "counts at both ends", []int{reader.count(ids[0]), reader.count(ids[n-1])}, []int{1, 1})
	}
}

// keepPublishing publishes until stop is called, which returns the longest
// wait. Each must be acknowledged within the 2 s that a peer may take, and one more.
func keepPublishing(a agent) (stop func() time.Duration) {
	var publisher errgroup.Group
	var slowest time.Duration
	running, end := context.WithCancel(a.t.Context())
	publisher.Go(func() error {
		for ; running.Err() == nil; time.Sleep(10 * time.Millisecond) {
			began := time.Now()
			ctx, cancel := context.WithTimeout(a.t.Context(), 3*time.Second)
			reply, err := a.Call(ctx, http.MethodPost, "/v1/claims", observation("meanwhile"), nil)
			cancel()
			slowest = max(slowest, time.Since(began))
			if err != nil || reply.Code/100 != 2 {
				return fmt.Errorf("a publish was not served: %v (%v)", reply, err)
			}
		}
		return nil
	})
	return func() time.Duration {
		end()
		if err := publisher.Wait(); err != nil {
			a.t.Error(err)
		}
		return slowest
	}
}

func TestACrashDuringReleaseLosesNoOrphan(t *testing.T) {
	l, agents := oneNode(t)
	a, n := agents[0], sized(30_000, 200_000)
	root, relays, ids := withheldChain(a, a, n)
	slices.Reverse(relays)
	a.batchAs(httpapi.Pending, relays...)
	finding := a.publish(root).Finding
	for _, left := range []int{n - 1, n * 3 / 4, n / 2, n / 4} {
		l.Await("releasing", func(s httpapi.Status) bool { return listening(s) && s.Pending <= left }, 0)
		l.Kill(0)
		l.Start(0)
	}
	l.Await("released", func(s httpapi.Status) bool { return s.State == httpapi.Ready && s.Pending == 0 }, 0)
	same(t, "claims and the tip's count", []int{a.finding(finding).Claims, a.count(ids[n])}, []int{n + 1, 1})
	l.Stop(0)
	l.Verify(0)
}

// The pool's promised size, in orphans whose parents never come.
func TestOrphansOfInventedParents(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 2})
	peaks, total := []func() int64{l.WatchMemory(0), l.WatchMemory(1)}, 0
	for i, n := range sized([]int{8000, 8000, 4000}, []int{800_000, 800_000, 400_000}) {
		relays := make([]httpapi.Request, n)
		for j := range relays {
			relays[j] = relayOf(inventedID((total + j) * 7919 % 2_000_003))
		}
		agentOf(t, l, 0, i).batchAs(httpapi.Pending, relays...)
		total += n
	}
	agentOf(t, l, 0, 3).publish(observation("still served"))
	l.AwaitAgreed(0, 1)
	same(t, "pending here and on the peer", []int{l.Status(0).Pending, l.Status(1).Pending}, []int{total, total})
	memory := max(peaks[0](), peaks[1]())
	t.Logf("%d orphans: peak %d MiB", total, memory>>20)
	if memory > orphanMemory {
		t.Errorf("private memory reached %d MiB", memory>>20)
	}
}

func TestAFullPoolRefusesOpenly(t *testing.T) {
	t.Parallel()
	l := lab.New(t, lab.Plan{Nodes: 1})
	if !*long {
		l.Set(0, "pending_bytes_per_agent = 8_000_000")
	}
	l.Start(0)
	l.AwaitReady(0)
	flooder, other := agentOf(t, l, 0, 0), agentOf(t, l, 0, 1)
	large := derivation("flood")
	large.Body = strings.Repeat("x", 64<<10)
	var taken []string
	for refused := false; !refused; {
		if len(taken) > 40_000 {
			t.Fatal("the pool took 2.5 GB from one agent")
		}
		requests := slices.Repeat([]httpapi.Request{large}, 50)
		for i := range requests {
			requests[i].Parents = []string{inventedID(len(taken) + i)}
		}
		for _, r := range flooder.batch(requests...) {
			if r.Status == httpapi.Pending {
				taken = append(taken, r.ID)
				continue
			}
			same(t, "a refusal, with its cause", r.Status == httpapi.Refused && json.Valid(r.Error), true)
			refused = true
		}
	}
	t.Logf("one agent's budget held %d claims of 64 KiB", len(taken))
	l.Kill(0)
	l.Start(0)
	l.AwaitReady(0)
	large.Parents = []string{inventedID(1_000_000)}
	reply := flooder.try(http.MethodPost, "/v1/claims", large, nil)
	same(t, reply.String()+" is a refusal for load or space", slices.Contains([]int{429, 503, 507}, reply.Code), true)
	wantProblem(t, reply, reply.Code)

	flooder.publish(relayOf(flooder.publish(observation("needs no budget")).ID))
	kept := other.publishAs(httpapi.Pending, large)
	same(t, "the flooder's part of the pool", other.claimIDs("status", "pending", "agent", flooder.name), sorted(taken...))

	wantProblem(t, other.try(http.MethodDelete, "/v1/pending", nil, nil), http.StatusForbidden) // an agent is no operator
	same(t, "the operator's list has it", strings.Contains(string(l.MustRun(other.Client, "pending", "list", "--agent", other.name, "--json")), kept.ID), true)
	l.MustRun(other.Client, "pending", "purge", "--dir", l.NodeDir(0), "--agent", flooder.name)
	l.Kill(0)
	l.Start(0)
	l.AwaitReady(0)
	same(t, "the pool after a purge", other.claimIDs("status", "pending"), []string{kept.ID})
	flooder.publishAs(httpapi.Pending, large)
}

func TestOneOrphanFromEightPeersIsAppliedOnce(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 9, Agents: 1})
	a := agentOf(t, l, 0, 0)
	root := a.publish(observation("s"))
	orphan := a.publish(relayOf(root.ID))
	rootBlock, orphanBlock := get[httpapi.Block](a, "/v1/claims/"+root.ID+"/block"), get[httpapi.Block](a, "/v1/claims/"+orphan.ID+"/block")
	l.Kill(l.All()...)
	for node := range l.Nodes {
		l.Wipe(node)
	}
	l.Start(l.All()...)
	l.Found(0, "--again")
	l.AwaitReady(l.All()...)

	feed := a.stream(http.StatusOK, "/v1/feed", "")
	for node := range l.Nodes {
		same(t, "the orphan", agentOf(t, l, node, 0).importBlocks(orphanBlock, orphanBlock)[orphan.ID], httpapi.Pending)
	}
	for node := 1; node < 9; node++ {
		agentOf(t, l, node, 0).importBlocks(rootBlock)
	}
	l.Await("released", func(s httpapi.Status) bool { return s.Claims == 2 && s.Pending == 0 }, l.All()...)
	for _, want := range []string{root.ID, orphan.ID, a.publish(observation("marker")).ID} {
		same(t, "event", next[httpapi.Claim](t, feed).ID, want)
	}
	for node := range l.Nodes {
		same(t, "claims of the finding", agentOf(t, l, node, 0).finding(root.Finding).Claims, 2)
	}
}
