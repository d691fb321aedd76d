package api

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/retention"
	"tallowreach.example/echomem/internal/tools/notify"
)

// pagedNode is a real store and API with a real pager, on a simulated clock.
type pagedNode struct {
	replays atomic.Int32
	*pipedNode
	serving   atomic.Pointer[server]
	agents    []*client.Client
	threshold client.Threshold
	state     string
	stop      func()

	mu         sync.Mutex
	barred     bool // the pager cannot connect
	dialled    []net.Conn
	reports    []string
	reportKeys []string
}

func withPagedNode(t *testing.T, threshold client.Threshold, test func(*pagedNode)) {
	synctest.Test(t, func(t *testing.T) {
		n := &pagedNode{threshold: threshold, state: filepath.Join(t.TempDir(), "state"), stop: func() {}}
		node := enrolled(t, "dan", "eve")
		node.keys["joy"] = node.lab.AddCurator("joy", "n0")
		n.pipedNode = &pipedNode{node.openOn(disktest.New()), make(chan net.Conn)}
		n.store.FollowLab(caughtUp{})
		n.serving.Store(n.server)
		listener := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { n.serving.Load().ServeHTTP(w, r) })}
		go func() { _ = listener.Serve(n.pipedNode) }()
		defer func() { _ = listener.Close() }()
		for _, name := range []string{"ann", "bob", "cat", "dan", "eve", "joy"} {
			n.agents = append(n.agents, n.clientOf(name, n.dial))
		}
		defer func() { n.stop() }()
		test(n)
	})
}

func (n *pagedNode) dial(context.Context, string, string) (net.Conn, error) {
	ours, theirs := net.Pipe()
	n.conns <- theirs
	return ours, nil
}

func (n *pagedNode) dialAsPager(ctx context.Context, network, address string) (net.Conn, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.barred {
		return nil, &net.OpError{Op: "dial", Err: net.ErrClosed}
	}
	conn, err := n.dial(ctx, network, address)
	n.dialled = append(n.dialled, conn)
	return conn, err
}

func (n *pagedNode) clientOf(agent string, dial func(context.Context, string, string) (net.Conn, error)) *client.Client {
	return client.New("http://localhost", n.keys[agent].Token, client.HTTPClient(&http.Client{Transport: &http.Transport{DialContext: dial}}))
}

// unseen cuts the pager off while something happens.
func (n *pagedNode) unseen(meanwhile func()) {
	bar := func(barred bool) {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.barred = barred
		for _, conn := range n.dialled {
			_ = conn.Close()
		}
	}
	bar(true)
	synctest.Wait()
	meanwhile()
	bar(false)
}

// restart opens the store again, after a change to its disk if one is given.
func (n *pagedNode) restart(changes ...func()) {
	equal(n.t, "the close", n.store.Close(), nil)
	for _, change := range changes {
		change()
	}
	n.testNode = n.openOn(n.disk)
	n.serving.Store(n.server)
}

func (n *pagedNode) removeIndex() {
	equal(n.t, "the removal", disk.RemoveAll(n.disk, "/data/index"), nil)
}

func (n *pagedNode) run(watch func(context.Context, notify.Pager) error) {
	note := func(report, key string) {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.reports, n.reportKeys = append(n.reports, report), append(n.reportKeys, key)
	}
	p := notify.Pager{Node: n.clientOf("ann", n.dialAsPager), Threshold: n.threshold, Waiting: func(error) {}}
	p.Skipping = func() { note("skipping", "") }
	p.Replaying = func() { n.replays.Add(1) }
	p.Deliver = func(r notify.Report) error {
		note(map[bool]string{false: "+", true: "-"}[r.Fell]+r.Subject, r.Key)
		return nil
	}
	ctx, cancel := context.WithCancel(n.t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		if err := watch(ctx, p); ctx.Err() == nil {
			note(err.Error(), "")
		}
	})
	n.stop = func() {
		cancel()
		running.Wait()
		synctest.Wait()
	}
	time.Sleep(time.Second)
}

func (n *pagedNode) startPager() {
	n.run(func(ctx context.Context, p notify.Pager) error { return p.Run(ctx, n.state) })
}

func (n *pagedNode) startPlainWatch() {
	n.run(func(ctx context.Context, p notify.Pager) error { return p.RunPlain(ctx, "", func() {}) })
}

// want checks all that is reported since it was last called, and returns the keys.
func (n *pagedNode) want(reports string) (keys []string) {
	n.t.Helper()
	time.Sleep(time.Minute)
	n.mu.Lock()
	defer n.mu.Unlock()
	equal(n.t, "the reports", strings.Join(n.reports, " "), reports)
	keys, n.reports, n.reportKeys = n.reportKeys, nil, nil
	return keys
}

func (n *pagedNode) say(agent int, r client.Request) client.Claim {
	n.t.Helper()
	defer time.Sleep(time.Second)
	return n.publish(n.agents[agent], r)
}

// see has some agents observe a subject, and returns the last claim.
func (n *pagedNode) see(subject string, agents ...int) (last client.Claim) {
	n.t.Helper()
	for _, agent := range agents {
		last = n.say(agent, observe(subject, "exploitable"))
	}
	return last
}

func (n *pagedNode) confirmAndResolve(subject string) { n.say(0, resolve(n.see(subject, 0, 1).ID)) }

const curator = 5

func (n *pagedNode) join(a, b string) client.Claim { return n.say(curator, client.Same(a, b, "")) }

// expire drops the findings that have one witness.
func (n *pagedNode) expire() {
	n.drop(identity.Retention{Claims: 1, Step: time.Second, KeepCount: 2}, retention.Cut{Horizon: uint64(time.Now().UnixMicro())})
}

// thin drops all that a total lets go from before a time.
func (n *pagedNode) thin(far time.Time) {
	n.drop(withTotal, retention.Cut{Horizon: uint64(far.UnixMicro()), Far: uint64(far.UnixMicro())})
}

// drop leaves the store to reclaim the room by itself. Collect would wait for that on a mutex, which stops the simulated clock.
func (n *pagedNode) drop(policy identity.Retention, cut retention.Cut) {
	cut.Policy, cut.Level = 1, retention.KeepLevel
	for _, verb := range []retention.Verb{retention.Mark, retention.Drop, retention.Settle} {
		task := retention.Task{Verb: verb, Cut: cut, Policy: identity.Policy{Retention: policy, Issued: 1}}
		must(n.server.Collector.Do(n.t.Context(), task, retention.Needed{}))
	}
	time.Sleep(5 * time.Second)
}

var (
	withTotal = identity.Retention{Claims: 1, Step: time.Second, KeepCount: 2, Bound: identity.Bound{Total: 10, Witnesses: 2}}

	confirmed  = client.Threshold{MinCount: 2}
	stillOpen  = client.Threshold{MinCount: 2, Open: true}
	joinedOpen = client.Threshold{MinCount: 2, Open: true, Joined: true}
)

func TestAPagerThatWasAwayDuringADropMissesNothing(t *testing.T) {
	for name, before := range map[string]struct{ stopping, dropping func(*pagedNode) }{
		"its place is kept":    {func(*pagedNode) {}, func(*pagedNode) {}},
		"its place expires":    {func(n *pagedNode) { n.see("last seen", 0) }, func(*pagedNode) {}},
		"a revocation's place": {func(n *pagedNode) { n.see("last seen", 0) }, func(n *pagedNode) { must(n.server.Registry.Add(n.lab.RevokeAgent("eve"))) }},
	} {
		t.Run(name, func(t *testing.T) {
			withPagedNode(t, stillOpen, func(n *pagedNode) {
				n.startPager()
				n.see("first", 0, 1)
				before.stopping(n)
				n.want("+first")
				n.stop()
				n.see("noise", 0)
				before.dropping(n)
				for i := range 10 { // so that most of the index is dead
					n.see(fmt.Sprint("noise ", i), 0)
				}
				n.expire()
				n.confirmAndResolve("bug")
				n.startPager()
				n.want("+bug -bug")
			})
		})
	}
}

func TestAWatchWithNoFileOutlastsADropThatItMissed(t *testing.T) {
	for fromNow, first := range map[bool]string{false: "+fixed +old -fixed", true: "-fixed"} {
		withPagedNode(t, client.Threshold{MinCount: 2, Open: true, FromNow: fromNow}, func(n *pagedNode) {
			n.see("old", 0, 1)
			fixed := n.see("fixed", 0, 1)
			n.startPlainWatch()
			n.say(0, resolve(fixed.ID))
			n.want(first)
			n.unseen(func() {
				n.see("noise", 0)
				n.expire()
				n.confirmAndResolve("bug")
			})
			n.want("+bug -bug")
			equal(n.t, "warnings", n.replays.Load(), 1)
		})
	}
}

func TestAWatchThatLosesItsPlaceSaysSo(t *testing.T) {
	withPagedNode(t, confirmed, func(n *pagedNode) {
		n.startPlainWatch()
		n.see("noise", 0)
		n.want("")
		n.unseen(func() {
			n.restart(func() { n.disk = disktest.New() })
			n.see("bug", 0, 1)
		})
		n.want("skipping +bug")
	})
}

func TestThinningMakesUpNoFallAndHidesNoRegression(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(*pagedNode) (far time.Time)
		want      string
	}{
		"more witnesses": {func(n *pagedNode) time.Time { return n.see("bug", 2, 3, 4).At }, ""},
		"a retraction": {func(n *pagedNode) time.Time {
			n.say(3, retract(n.see("bug", 2, 3).ID))
			return n.see("bug", 4, 4).At
		}, ""},
		"a regression": {func(n *pagedNode) time.Time {
			fix := n.say(0, resolve(n.see("bug", 2, 3).ID))
			n.say(0, resolve(n.see("bug", 2, 3).ID))
			return fix.At
		}, "-bug +bug -bug"},
	} {
		t.Run(name, func(t *testing.T) {
			withPagedNode(t, stillOpen, func(n *pagedNode) {
				n.startPager()
				first := n.see("bug", 0, 1)
				n.want("+bug")
				n.stop()
				n.thin(c.meanwhile(n))
				equal(t, "the first witness", n.call("GET /v1/claims/"+first.ID, "").status, http.StatusGone)
				n.startPager()
				n.want(c.want)
			})
		})
	}
}

func TestARebuiltIndexMakesUpNoFallOfAThinnedFinding(t *testing.T) {
	withPagedNode(t, confirmed, func(n *pagedNode) {
		n.startPager()
		first := n.see("bug", 0, 1)
		far := n.see("bug", 2, 3, 4).At
		n.want("+bug")
		n.unseen(func() {
			n.thin(far)
			equal(t, "the first witness", n.call("GET /v1/claims/"+first.ID, "").status, http.StatusGone)
			n.restart(n.removeIndex)
			n.see("last", 0, 1)
		})
		n.want("+last")
	})
}

func TestAFindingThatExpiresAndIsFoundAgainUnseenPagesAgain(t *testing.T) {
	withPagedNode(t, confirmed, func(n *pagedNode) {
		n.startPager()
		n.see("bug", 0, 1)
		n.want("+bug")
		n.unseen(func() {
			n.see("noise", 0)
			n.thin(time.Now())
			n.see("bug", 2, 3)
		})
		n.want("-bug +bug")
	})
}

func TestABugThatIsJoinedWithAnOlderOneIsPagedForEachRegressionAlone(t *testing.T) {
	withPagedNode(t, joinedOpen, func(n *pagedNode) {
		n.say(0, resolve(n.see("old", 2).ID))
		n.startPager()
		bug := n.see("bug", 0, 1)
		n.want("+bug")
		n.join("bug", "old")
		n.want("")
		n.stop()
		n.say(0, resolve(bug.ID))
		n.confirmAndResolve("bug")
		n.startPager()
		n.want("-bug +old -old")
	})
}

func TestAnOldResolveThatJoinsUnseenIsNoRegression(t *testing.T) {
	withPagedNode(t, joinedOpen, func(n *pagedNode) {
		n.say(0, resolve(n.see("old", 2, 3).ID))
		n.startPager()
		n.see("bug", 0, 1)
		n.want("+bug")
		n.unseen(func() {
			n.see("noise", 0)
			n.join("bug", "old")
			n.losePlace()
		})
		n.want("skipping")
	})
}

func TestAPagerFromACopyOfItsStateUsesAKeyAgainOnlyForTheSameNews(t *testing.T) {
	withPagedNode(t, stillOpen, func(n *pagedNode) {
		n.startPager()
		n.want("")
		n.stop()
		copied := must(os.ReadFile(n.state))
		fromCopy := func(want string) (last string) {
			equal(t, "the copy", os.WriteFile(n.state, copied, 0o600), nil)
			n.startPager()
			defer n.stop()
			keys := n.want(want)
			return keys[len(keys)-1]
		}
		n.see("bug", 0, 1)
		first := fromCopy("+bug")
		equal(t, "the key of a repeat", fromCopy("+bug"), first)
		n.restart(func() { n.disk = disktest.New() })
		n.see("bug", 2, 3)
		equal(t, "other witnesses have the same key", fromCopy("+bug") == first, false)
	})
}
