// Package load drives a running lab with seeded traffic, checks every answer
// that it sees, and reports what the traffic cost.
//
// The load is open-loop: a request leaves when it is due, however slow the
// earlier ones are, and every latency counts from that due time. Nothing is
// retried. The lab is reached through its HTTP API alone, so its nodes may be
// on any machines, and may die during the run.
package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/pause"
	"tallowreach.example/echomem/internal/tools/load/traffic"
)

const (
	// callTimeout bounds every call but a feed, so a frozen node holds nothing up.
	callTimeout = 10 * time.Second
	// floodTimeout is the clients' own, since a large batch may pass slowly.
	floodTimeout = 45 * time.Second
	// Up to watchAll nodes, every feed is read by default; beyond, watchSample.
	watchAll    = 128
	watchSample = 64
)

// Options describe a run. Start from Defaults.
type Options struct {
	Seed     uint64
	Shape    string
	Text     string        // one of traffic.Texts
	Rate     float64       // claims a second, over the whole lab
	Burst    float64       // the rate in a burst, as a multiple of Rate; 1 is steady
	Batch    int           // claims in a request
	Preload  int           // claims to publish first, as fast as the lab takes them
	Warmup   time.Duration // traffic that rises to Rate, checked but not timed
	Duration time.Duration // traffic that is timed
	Window   time.Duration // the span of each line of the time series
	Reads    float64       // reads a second, over the whole lab
	Idle     time.Duration // how long to measure the lab at rest afterwards
	Settle   time.Duration // how long the nodes may take to agree at the end
	Watch    int           // how many nodes' feeds to read; 0 chooses by size
	NoFeeds  bool          // read none, whatever Watch says
	Findings int           // how many findings to check at the end
	// Retractions is their share of the claims, and Runs the share of observations that name a run.
	Retractions, Runs float64
	// Flood is claims a second beside the seeded ones, in requests of FloodBatch. They come from the first FloodAgents
	// of each node, which send nothing else, and go to the first FloodNodes, or to all if that is 0.
	Flood                               float64
	FloodBatch, FloodAgents, FloodNodes int
	// Episode is that of traffic.Options.
	Episode int
	// Faulty names nodes that will be killed, frozen or cut off. They get their
	// share of traffic and are checked, but are left out of costs and latencies.
	Faulty []string
	// AllowDown lets a run pass although some nodes do not answer at its end.
	AllowDown bool
	Progress  io.Writer
}

// Defaults returns the lab's peak load, for a minute.
func Defaults() Options {
	return Options{
		Seed: 1, Shape: traffic.Mixed, Text: traffic.Words, Rate: 1333, Burst: 4, Batch: 1, Reads: 50, Findings: 500, FloodBatch: 1, FloodAgents: 4,
		Warmup: 3 * time.Second, Duration: time.Minute, Window: 10 * time.Second,
		Settle: time.Minute, Progress: io.Discard,
	}
}

// TextUsage describes a flag that sets Text.
var TextUsage = "the bodies: " + strings.Join(traffic.Texts(), ", ") + "; all but the first compress as real text does"

// Validate names the first option that is out of range.
func (o *Options) Validate() error {
	switch {
	case !(o.Rate > 0 && o.Rate <= 1e6):
		return errors.New("rate must be above 0 and at most 1,000,000")
	case !(o.Burst >= 1 && o.Burst <= traffic.MaxBurst):
		return fmt.Errorf("burst must be from 1 to %d", traffic.MaxBurst)
	case !(o.Retractions >= 0 && o.Retractions <= 1 && o.Runs >= 0 && o.Runs <= 1):
		return errors.New("retractions and runs are shares, from 0 to 1")
	case !(o.Reads >= 0 && o.Reads <= 1e5):
		return errors.New("reads must be from 0 to 100,000")
	case o.Batch < 1 || o.Batch > client.MaxBatch:
		return fmt.Errorf("batch must be from 1 to %d", client.MaxBatch)
	case !(o.Flood >= 0 && o.Flood <= 1e7):
		return errors.New("flood must be from 0 to 10,000,000")
	case o.Flood > 0 && (o.FloodBatch < 1 || o.FloodBatch > client.MaxBatch):
		return fmt.Errorf("flood-batch must be from 1 to %d", client.MaxBatch)
	case o.Flood > 0 && (o.FloodAgents < 1 || o.FloodNodes < 0):
		return errors.New("flood-agents must be at least 1, and flood-nodes cannot be negative")
	case o.Duration <= 0:
		return errors.New("duration must be above 0")
	case o.Window < 100*time.Millisecond:
		return errors.New("window must be at least 100ms")
	case min(o.Warmup, o.Idle, o.Settle) < 0 || min(o.Preload, o.Watch, o.Findings) < 0:
		return errors.New("warmup, idle, settle, preload, watch and findings cannot be negative")
	case !slices.Contains(traffic.Shapes(), o.Shape):
		return fmt.Errorf("shape must be one of %v, not %q", traffic.Shapes(), o.Shape)
	case !slices.Contains(traffic.Texts(), o.Text):
		return fmt.Errorf("text must be one of %v, not %q", traffic.Texts(), o.Text)
	}
	return nil
}

// Traffic returns the generator of a run whose agents are on the nodes that nodeOf gives.
func (o *Options) Traffic(nodeOf []int) (*traffic.Generator, error) {
	return traffic.New(traffic.Options{
		Seed: o.Seed, Shape: o.Shape, Text: o.Text, Rate: o.Rate, Burst: o.Burst, Ramp: o.Warmup, Duration: o.Duration, Batch: o.Batch,
		Retractions: o.Retractions, Runs: o.Runs, Episode: o.Episode, NodeOf: nodeOf, Tag: strconv.FormatInt(time.Now().UnixMilli(), 36),
	})
}

// member is a node and what the run has learned about it.
type member struct {
	cluster.Node
	client *client.Client
	faulty bool
	feed   *feed // nil if it is not watched
	meter  meter
}

type agent struct {
	client *client.Client
	node   *member
}

type run struct {
	Options
	http      *http.Client
	nodes     []*member
	agents    []agent
	generator *traffic.Generator
	start     time.Time     // when the warm-up began; claims are due relative to it
	answered  time.Duration // when the last publish was
	ledger    *ledger
	flood     *flood // nil if there is none
	faults    faults
	firstGone atomic.Pointer[string] // the first 410
}

// Run loads the lab and reports. The error is for a run that could not be
// made; wrong answers are in the report.
func Run(ctx context.Context, nodes []cluster.Node, opts Options) (*Report, error) {
	r, err := newRun(nodes, opts)
	if err != nil {
		return nil, err
	}
	defer r.http.CloseIdleConnections()
	if err := r.preload(ctx); err != nil {
		return nil, err
	}
	closeFeeds := r.openFeeds(ctx)
	defer closeFeeds()

	r.start = time.Now().Add(max(0, r.meterLead()-r.Warmup))
	r.progress("%g claims a second on %d nodes, from Unix time %d", r.Rate, len(nodes), r.start.Add(r.Warmup).Unix())
	var work sync.WaitGroup
	work.Go(func() {
		r.publishAll(ctx)
		r.answered = time.Since(r.start)
	})
	if r.flood != nil {
		work.Go(func() { r.flood.sendAll(ctx) })
	}
	work.Go(func() { r.readAll(ctx) })
	work.Go(func() { r.meterAll(ctx) })
	work.Wait()

	agreement := r.awaitAgreement(ctx)
	closeFeeds()
	findings := r.checkFindings(ctx, agreement)
	r.judgeGone(agreement)
	r.meterIdle(ctx)
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return r.report(agreement, findings), nil
}

func newRun(nodes []cluster.Node, opts Options) (*run, error) {
	if err := opts.Validate(); err != nil {
		return nil, err
	}
	r := &run{Options: opts, ledger: newLedger(), http: &http.Client{Transport: &http.Transport{
		MaxIdleConnsPerHost: 64, MaxConnsPerHost: 512, DisableCompression: true,
	}}}
	flooding := 0
	if opts.Flood > 0 {
		r.flood, flooding = &flood{run: r, outcomes: map[string]*Histogram{}}, opts.FloodAgents
	}
	var nodeOf []int
	for i, node := range nodes {
		if len(node.Agents) <= flooding {
			return nil, fmt.Errorf("node %s has %d agents, and needs at least %d", node.Name, len(node.Agents), flooding+1)
		}
		m := &member{Node: node, faulty: slices.Contains(opts.Faulty, node.Name)}
		for a := flooding; a < len(node.Agents); a++ {
			m.client = node.Client(a, client.RetryFor(0), client.HTTPClient(r.http))
			r.agents = append(r.agents, agent{m.client, m})
			nodeOf = append(nodeOf, i)
		}
		r.nodes = append(r.nodes, m)
	}
	for _, name := range opts.Faulty {
		if !slices.ContainsFunc(nodes, func(n cluster.Node) bool { return n.Name == name }) {
			return nil, fmt.Errorf("the lab has no node named %q", name)
		}
	}
	if len(r.sound()) == 0 {
		return nil, errors.New("there is no node to measure")
	}
	var err error
	r.generator, err = opts.Traffic(nodeOf)
	return r, err
}

// sound returns the nodes that are not expected to fail.
func (r *run) sound() []*member {
	return slices.DeleteFunc(slices.Clone(r.nodes), func(m *member) bool { return m.faulty })
}

// timed reports whether c counts towards latencies.
func (r *run) timed(c *traffic.Claim) bool {
	return c.Due >= r.Warmup && !r.agents[c.Agent].node.faulty
}

// window returns the line of the time series to which a timed claim belongs.
func (r *run) window(c *traffic.Claim) int { return int((c.Due - r.Warmup) / r.Window) }

func (r *run) windows() int { return int((r.Duration + r.Window - 1) / r.Window) }

func (r *run) progress(format string, args ...any) {
	_, _ = fmt.Fprintf(r.Progress, format+"\n", args...)
}

// sleepUntil reports whether the moment came before ctx ended.
func sleepUntil(ctx context.Context, moment time.Time) bool {
	if wait := time.Until(moment); wait > 0 {
		_ = pause.For(ctx, wait)
	}
	return ctx.Err() == nil
}

// forEach calls fn for every item, many at a time, each under callTimeout.
func forEach[T any](ctx context.Context, items []T, fn func(context.Context, int, T)) {
	var group errgroup.Group
	group.SetLimit(256)
	for i, item := range items {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			fn(ctx, i, item)
			return nil
		})
	}
	_ = group.Wait() // fn has no error
}
