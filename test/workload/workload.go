// Package workload plays a lab's agents against running nodes and records all
// that they send and get, for the checker. It needs only the nodes' HTTP APIs,
// and carries on through any fault.
package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
)

// Config describes a run.
type Config struct {
	Nodes []httpapi.Node
	// Seed fixes the random draws. Which claims exist to be cited also depends on timing.
	Seed uint64
	// Rate and Reads are publishes and rounds of reads a second, over the whole lab.
	Rate, Reads float64
	// Hearsay is the share of relays and derivations that cite claims of any
	// node, which their own may lack. In a split, these cite the other side.
	Hearsay float64
	// Withdrawals adds retractions, runs, `about`, links, and agents' conclusions from their own claims.
	Withdrawals bool
	// Resolves adds resolves and their retractions, and watches and a list that go by the open count. It needs Withdrawals.
	Resolves bool
	// Copies has some observations say that somebody else saw them. It needs Withdrawals, and feature level 5.
	Copies bool
	// Void, if set, is called every few seconds to void what an agent signed from since until before.
	Void func(ctx context.Context, through httpapi.Client, agent string, since, before history.Time) error
	// Bursts makes publishes come at four times their mean rate for seconds at a time, and gives bodies a long tail.
	Bursts bool
	// SteadyBackdating backdates a tenth of the claims throughout, and not only in bursts.
	SteadyBackdating bool
	// Late, if set, has some requests give `default_at`, and each attempt of those wait up to this long.
	Late time.Duration
	// Feeds and Watches are how many nodes have their /v1/feed and their /v1/watch followed.
	Feeds, Watches int
	// Pager, if set, is run and recorded too. It needs Resolves.
	Pager *Pager
	// Unfollowed has the nodes that are not picked for either.
	Unfollowed map[string]bool
	// Restarts has every node polled, so that the time from its stop until it is ready again is recorded as away.
	Restarts bool
	// Timeout is how long a call waits before its outcome counts as unknown.
	Timeout time.Duration
}

// maxInFlight bounds the calls waiting on one node. Beyond it, the node's turns are skipped.
const maxInFlight = 512

// Run is a workload in progress: Start, then Stop, then Audit.
type Run struct {
	Config
	recorder *history.Recorder
	began    history.Time
	inFlight []chan struct{} // by node
	stop     context.CancelFunc
	calls    sync.WaitGroup
	feeds    *feeds
	attempt  int // of the audit
	retries  int // of each of its calls

	mu        sync.Mutex
	generator generator
	skipped   int
}

// Start begins the load. It is open-loop: slow answers do not slow it.
func Start(config Config, recorder *history.Recorder) *Run {
	began := history.Now()
	r := &Run{Config: config, recorder: recorder, began: began, generator: generator{
		lastAt: began,
		rng:    rand.New(rand.NewPCG(config.Seed, 1)),
		prefix: fmt.Sprintf("check-%x/", int64(began)),
		Config: &config,
		held:   make([]memory, len(config.Nodes)),
	}}
	for _, node := range config.Nodes {
		r.inFlight = append(r.inFlight, make(chan struct{}, maxInFlight))
		r.generator.own = append(r.generator.own, make([]memory, len(node.Agents)))
		r.generator.resolved = append(r.generator.resolved, make([]memory, len(node.Agents)))
		r.generator.grounds = append(r.generator.grounds, make([]memory, len(node.Agents)))
	}
	statuses := Statuses(context.Background(), config.Nodes, 0)
	recorder.Record(history.Event{Op: history.Began, Start: began, End: history.Now(), Statuses: statuses})
	r.generator.version6 = slices.ContainsFunc(statuses, func(s httpapi.Status) bool { return s.FeatureLevel >= httpapi.Version6 })
	r.feeds = followFeeds(config, r.generator.links(), recorder)
	var publishing bursts
	if config.Bursts {
		publishing.rng = rand.New(rand.NewPCG(config.Seed, 4))
	}
	ctx, stop := context.WithCancel(context.Background())
	r.stop = stop
	r.calls.Go(func() { r.pace(ctx, config.Rate, publishing, 2, r.publish) })
	r.calls.Go(func() { r.pace(ctx, config.Reads, bursts{}, 3, r.read) })
	r.calls.Go(func() { r.probeLevel(ctx) })
	if config.Restarts {
		for _, node := range config.Nodes {
			r.calls.Go(func() { r.noteRestarts(ctx, node) })
		}
	}
	if config.Void != nil {
		r.calls.Go(func() { r.voidNowAndThen(ctx) })
	}
	return r
}

// Stop ends the load and waits for the calls in flight. It returns how many
// turns were skipped because their node had too many.
func (r *Run) Stop() (skipped int) {
	r.stop()
	r.calls.Wait()
	return r.skipped
}

// StopAgents waits for a node's calls in flight, and skips its turns until resume is called.
func (r *Run) StopAgents(node int) (resume func()) {
	for range maxInFlight {
		r.inFlight[node] <- struct{}{}
	}
	return func() {
		for range maxInFlight {
			<-r.inFlight[node]
		}
	}
}

// StopBackdating makes every later claim's id newer than the time that it
// returns, so that busy nodes can be compared on all that came before.
func (r *Run) StopBackdating() (since history.Time) {
	r.locked(func(g *generator) { g.onTime, since = true, g.lastAt+1 })
	return since
}

func without(nodes []httpapi.Node, names map[string]bool) []httpapi.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n httpapi.Node) bool { return names[n.Name] })
}

// spread picks up to n nodes, evenly from the list.
func spread(nodes []httpapi.Node, n int) []httpapi.Node {
	n = min(n, len(nodes))
	picked := make([]httpapi.Node, n)
	for i := range picked {
		picked[i] = nodes[i*len(nodes)/n]
	}
	return picked
}

// turn is one agent's go at something.
type turn struct {
	node, agent int
	rng         *rand.Rand
	final       bool
}

// pace gives random agents turns at the given rate, as a Poisson process.
func (r *Run) pace(ctx context.Context, rate float64, b bursts, stream uint64, act func(context.Context, turn)) {
	rng := rand.New(rand.NewPCG(r.Seed, stream))
	for due := time.Now(); rate > 0 && sleep(ctx, time.Until(due)); {
		due = due.Add(time.Duration(rng.ExpFloat64() / rate / b.factor(due) * float64(time.Second)))
		t := turn{node: rng.IntN(len(r.Nodes)), rng: rand.New(rand.NewPCG(rng.Uint64(), 0))}
		t.agent = rng.IntN(len(r.Nodes[t.node].Agents))
		select {
		case r.inFlight[t.node] <- struct{}{}:
			r.calls.Go(func() {
				act(ctx, t)
				<-r.inFlight[t.node]
			})
		default:
			r.locked(func(*generator) { r.skipped++ })
		}
	}
}

func (r *Run) locked(use func(*generator)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	use(&r.generator)
}

// publish sends one new claim. Half of those that fail are retried and half
// stay unknown; a few that succeed are sent again too. A late one is always sent three times.
func (r *Run) publish(ctx context.Context, t turn) {
	var request httpapi.Request
	var c known
	r.locked(func(g *generator) { request, c = g.next(t.node, t.agent) })
	path := "/v1/claims"
	if t.rng.IntN(100) == 0 {
		path += "?missing=refuse"
	}
	late := r.Late > 0 && t.rng.IntN(5) == 0
	for attempt := 0; ; attempt++ {
		if late && !sleep(ctx, time.Duration(t.rng.Int64N(int64(r.Late)))) {
			return
		}
		var shown httpapi.Claim
		e := r.call(t, history.Event{Op: history.Publish, Request: &request, Defaulted: late}, path, &shown)
		again := t.rng.IntN(2) == 0 && e.Code != http.StatusForbidden
		if e.Code/100 == 2 && request.Key != "" && !sameTime(shown.At, request.At) {
			e.Op, e.Claims = history.Repeat, []httpapi.Claim{shown}
		} else if e.Code/100 == 2 {
			e.Claims, again = []httpapi.Claim{shown}, t.rng.IntN(200) == 0
			c.id = shown.ID
			if c.weight > 0 {
				r.locked(func(g *generator) { g.acknowledged(c, request.Kind, shown.Status) })
			}
		}
		r.recorder.Record(e)
		if !again && !late || attempt == 2 || !sleep(ctx, 500*time.Millisecond) {
			return
		}
	}
}

func sameTime(a, b string) bool {
	first, _ := time.Parse(time.RFC3339Nano, a)
	second, _ := time.Parse(time.RFC3339Nano, b)
	return first.Equal(second)
}

// call makes the event's call, a POST if it has a request, and fills in the outcome.
func (r *Run) call(t turn, e history.Event, path string, out any) (outcome history.Event) {
	if !t.final {
		return r.callOnce(t, e, path, out)
	}
	_ = r.retry(r.Nodes[t.node].Name, func(bool) error { // the last failure is the outcome
		outcome = r.callOnce(t, e, path, out)
		if outcome.Code == 0 || outcome.Code == http.StatusServiceUnavailable {
			return errors.New(outcome.Note)
		}
		return nil
	})
	return outcome
}

func (r *Run) callOnce(t turn, e history.Event, path string, out any) history.Event {
	node := r.Nodes[t.node]
	e.Node, e.Agent, e.Final = node.Name, node.Agents[t.agent].Name, t.final
	timeout := r.Timeout
	if t.final {
		timeout, e.Attempt = auditTimeout, r.attempt
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	method, in := http.MethodGet, any(nil)
	if e.Request != nil {
		sent := *e.Request
		if e.Defaulted {
			sent.At, sent.DefaultAt = "", sent.At
		}
		method, in = http.MethodPost, sent
	}
	e.Start = history.Now()
	reply, err := node.As(t.agent).Call(ctx, method, path, in, out)
	e.End, e.Code = history.Now(), reply.Code
	if reply.Code != 0 {
		e.Covers = new(reply.Coverage())
	}
	switch {
	case err != nil && reply.Code != 0:
		e.Code, e.Note = -reply.Code, "malformed reply: "+err.Error()
	case err != nil:
		e.Note = err.Error()
	case reply.Code/100 != 2 && reply.Code != http.StatusNotFound:
		e.Note = reply.String()
	}
	return e
}

// sleep reports whether d passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
