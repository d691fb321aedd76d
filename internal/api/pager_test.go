package api

import (
	"context"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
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
	"tallowreach.example/echomem/internal/manifest"
	"tallowreach.example/echomem/internal/mesh"
	"tallowreach.example/echomem/internal/release"
	"tallowreach.example/echomem/internal/retention"
	"tallowreach.example/echomem/internal/tools/notify"
)

// pagedNode is a real store and API with a real pager, on a simulated clock.
type pagedNode struct {
	*pipedNode
	serving   atomic.Pointer[server]
	agents    []*client.Client
	threshold client.Threshold
	condition client.Condition
	state     string
	stop      func()
	// roundTrip is how long each of the pager's calls takes to arrive.
	roundTrip time.Duration

	mu         sync.Mutex
	barred     bool // the pager cannot connect
	dialled    []net.Conn
	reports    []string
	heard      []notify.Report
	reportKeys []string
}

func withPagedNode(t *testing.T, threshold client.Threshold, test func(*pagedNode)) {
	synctest.Test(t, func(t *testing.T) {
		n := &pagedNode{threshold: threshold, state: filepath.Join(t.TempDir(), "state"), stop: func() {}}
		node := enrolled(t, "dan", "eve")
		node.keys["joy"] = node.lab.AddCurator("joy", "n0")
		node.lab.AddNode("n1", "127.0.0.2:1")
		node.keys["far"] = node.lab.AddAgent("far", "n1")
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
	return distant{conn, n.roundTrip}, err
}

type distant struct {
	net.Conn
	delay time.Duration
}

func (d distant) Write(p []byte) (int, error) {
	time.Sleep(d.delay)
	return d.Conn.Write(p)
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
	p := notify.Pager{Node: n.clientOf("ann", n.dialAsPager), Threshold: n.threshold, If: n.condition, Waiting: func(error) {}}
	p.Skipping = func() { note("skipping", "") }
	p.Deliver = func(r notify.Report) error {
		note(map[bool]string{false: "+", true: "-"}[r.Fell]+r.Subject, r.Key)
		n.mu.Lock()
		defer n.mu.Unlock()
		n.heard = append(n.heard, r)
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
	return n.wantWithin(time.Minute, reports)
}

func (n *pagedNode) wantWithin(wait time.Duration, reports string) (keys []string) {
	n.t.Helper()
	time.Sleep(wait)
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
	cut.Policy, cut.Level = 1, retention.WholeLevel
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

func (n *pagedNode) raiseLevel() {
	must(n.server.Registry.Add(must(n.lab.Authority.RaiseLevel(release.Level))))
}

// cover has the node in touch with a part of the lab.
func (n *pagedNode) cover(connected, roster int) {
	n.mesh.status.Store(&mesh.Status{Ready: true, Connected: connected, Roster: roster})
}

// restoring holds the node's reads while some claims come, as a restore does.
func (n *pagedNode) restoring(brings func()) {
	held, from := mesh.Status{Ready: true, Held: true, Connected: 1, Roster: 1}, n.store.Head()
	n.mesh.status.Store(&held)
	brings()
	ended := held
	ended.Held, ended.Restored = false, []manifest.Hold{{From: from, To: n.store.Head(), Ended: true, Settled: true}}
	n.mesh.status.Store(&ended)
}

// away stops the pager while something happens.
func (n *pagedNode) away(meanwhile func()) {
	n.stop()
	meanwhile()
	n.startPager()
}

// moved is away, but starts it with no place, as on another node.
func (n *pagedNode) moved(meanwhile func()) {
	n.away(func() {
		meanwhile()
		state := regexp.MustCompile(`"event_id":"[^"]*"`).ReplaceAll(must(os.ReadFile(n.state)), []byte(`"event_id":""`))
		equal(n.t, "the write", os.WriteFile(n.state, state, 0o600), nil)
	})
}

func (n *pagedNode) resolveByFix(id string, age time.Duration) {
	r := resolve(id)
	r.At = time.Now().Add(-age)
	n.say(0, r)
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
