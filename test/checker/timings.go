package checker

import (
	"cmp"
	"net/http"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
)

// Window describes the claims first sent in one stretch of the run. Delays are
// reported and never judged.
type Window struct {
	Start history.Time
	// Fault is the note of a fault that began at Start.
	Fault string `json:",omitempty"`
	// The outcomes of first attempts. Failed covers refusals and unknowns.
	Stored, Local, Pending, Failed int
	// Refused is the publishes, retries included, that got 429, 503, 507 or no answer, and Overloaded those that got 429.
	Refused, Overloaded int
	// ReadsRefused is the reads that got 429, 503 or no answer, from NodesRefusing different nodes.
	ReadsRefused, NodesRefusing int
	// StoredP99 is from sending to a 201, and WorstStoredP99 the same on the worst node.
	StoredP99, WorstStoredP99 time.Duration
	// Counted is from sending to the claim's event on a followed feed, for
	// claims that their node accepted at the first attempt.
	CountedP50, CountedP99, WorstNodeP99 time.Duration
	// NodeP99 has each followed node's own.
	NodeP99 map[string]time.Duration

	refusing        []string
	stored, counted map[string][]time.Duration // by node
}

func newWindow(start history.Time, fault string) *Window {
	return &Window{Start: start, Fault: fault, stored: map[string][]time.Duration{}, counted: map[string][]time.Duration{}}
}

// Period is a stretch of the run.
type Period struct{ From, To history.Time }

// inFlight is how long before a node turned slow a claim can have been sent to it, and not have left it.
const inFlight = time.Second

func (k *checker) timed(node string) bool { return !k.Untimed[node] && k.slow[node] == nil }

// wasAway reports whether a node was away at any time in a stretch.
func (k *checker) wasAway(node string, from, to history.Time) bool {
	return slices.ContainsFunc(k.away[node], func(e *history.Event) bool { return e.Start <= to && from <= e.End })
}

func (k *checker) learnUntimed() {
	for _, c := range k.claims {
		c.untimed = k.Untimed[c.node] || slices.ContainsFunc(c.parents, func(parent *claim) bool { return parent.untimed }) ||
			k.wasAway(c.node, c.sent, c.sent.Add(inFlight)) ||
			slices.ContainsFunc(k.slow[c.node], func(e *history.Event) bool { return e.Start.Add(-inFlight) <= c.sent && c.sent <= e.End })
	}
}

type timings []*Window

// layWindows divides the time from the first claim to the last.
func (k *checker) layWindows() {
	if len(k.claims) == 0 {
		return
	}
	length := cmp.Or(k.Window, 10*time.Second)
	for start, last := k.claims[0].sent, k.claims[len(k.claims)-1].sent; start <= last; {
		w := newWindow(start, "")
		k.timings = append(k.timings, w)
		next := start.Add(length)
		for _, fault := range k.faults {
			if fault.Start > start {
				next = min(next, fault.Start)
			} else if fault.Start == start {
				w.Fault = cmp.Or(fault.Note, "a fault")
			}
			if fault.Op == history.Slow && fault.End > start {
				next = min(next, fault.End)
			} else if fault.Op == history.Slow && fault.End == start {
				w.Fault = "mended"
			}
		}
		for _, p := range k.Periods {
			for _, edge := range []history.Time{p.From, p.To} {
				if edge > start {
					next = min(next, edge)
				}
			}
		}
		start = next
	}
}

// windowAt returns a window that only a holder of k.mu may change.
func (k *checker) windowAt(t history.Time) *Window {
	after, _ := slices.BinarySearchFunc(k.timings, t+1, func(w *Window, t history.Time) int { return cmp.Compare(w.Start, t) })
	return k.timings[max(0, after-1)]
}

func (k *checker) timePublish(c *claim, e *history.Event) {
	if e.Start != c.sent || c.untimed || !k.timed(e.Node) {
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	switch w := k.windowAt(c.sent); {
	case len(e.Claims) == 0:
		w.Failed++
	case e.Claims[0].Status == httpapi.Stored:
		w.Stored++
		w.stored[e.Node] = append(w.stored[e.Node], e.End.Sub(e.Start))
	case e.Claims[0].Status == httpapi.Local:
		w.Local++
	default:
		w.Pending++
	}
}

// arrival is a claim's event on a feed.
type arrival struct {
	*claim
	seen history.Time
}

func (k *checker) timeArrivals(node string, arrivals []arrival) {
	if !k.timed(node) {
		return
	}
	arrivals = slices.DeleteFunc(arrivals, func(c arrival) bool {
		return !slices.ContainsFunc(c.acks, func(a ack) bool { return a.start == c.sent && a.status != httpapi.Pending }) ||
			c.untimed || k.wasAway(node, c.sent, c.seen)
	})
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, c := range arrivals {
		w := k.windowAt(c.sent)
		w.counted[node] = append(w.counted[node], c.seen.Sub(c.sent))
	}
}

func (k *checker) summarise() {
	k.report.Sent = len(k.claims)
	for _, c := range k.claims {
		k.report.HighestCount = max(k.report.HighestCount, c.origins)
	}
	slices.SortFunc(k.report.Refusals, func(a, b Refusal) int { return cmp.Compare(a.Start, b.Start) })
	for i := range k.report.Refusals {
		r := &k.report.Refusals[i]
		r.Away = k.wasAway(r.Node, r.Start, r.End)
		switch {
		case len(k.claims) == 0 || !k.timed(r.Node) || r.Away:
		case r.IsRead():
			w := k.windowAt(r.Start)
			w.ReadsRefused, w.refusing = w.ReadsRefused+1, append(w.refusing, r.Node)
		default:
			w := k.windowAt(r.Start)
			w.Refused++
			if r.Code == http.StatusTooManyRequests {
				w.Overloaded++
			}
		}
	}
	var windows errgroup.Group
	windows.SetLimit(runtime.GOMAXPROCS(0))
	k.report.Timeline, k.report.Phases = k.timings, k.timings.phases()
	for _, p := range k.Periods {
		sum := newWindow(p.From, "")
		for _, w := range k.timings {
			if p.From <= w.Start && w.Start < p.To {
				sum.add(w)
			}
		}
		k.report.Periods = append(k.report.Periods, sum)
	}
	for _, w := range slices.Concat(k.report.Periods, k.report.Phases, k.report.Timeline) {
		windows.Go(func() error { w.summarise(); return nil })
	}
	_ = windows.Wait() // none fails
}

// phases merges the windows from each fault until the next.
func (t timings) phases() (phases []*Window) {
	for i, w := range t {
		if i == 0 || w.Fault != "" {
			phases = append(phases, newWindow(w.Start, w.Fault))
		}
		phases[len(phases)-1].add(w)
	}
	return phases
}

func (w *Window) add(other *Window) {
	w.Stored, w.Local, w.Pending, w.Failed = w.Stored+other.Stored, w.Local+other.Local, w.Pending+other.Pending, w.Failed+other.Failed
	w.Refused, w.Overloaded, w.ReadsRefused = w.Refused+other.Refused, w.Overloaded+other.Overloaded, w.ReadsRefused+other.ReadsRefused
	w.refusing = append(w.refusing, other.refusing...)
	for node, delays := range other.stored {
		w.stored[node] = append(w.stored[node], delays...)
	}
	for node, delays := range other.counted {
		w.counted[node] = append(w.counted[node], delays...)
	}
}

func (w *Window) summarise() {
	var all, stored []time.Duration
	for _, delays := range w.stored {
		stored, w.WorstStoredP99 = append(stored, delays...), max(w.WorstStoredP99, percentile(delays, 99))
	}
	w.NodeP99 = map[string]time.Duration{}
	for node, delays := range w.counted {
		all, w.NodeP99[node] = append(all, delays...), percentile(delays, 99)
		w.WorstNodeP99 = max(w.WorstNodeP99, w.NodeP99[node])
	}
	w.StoredP99, w.CountedP50, w.CountedP99 = percentile(stored, 99), percentile(all, 50), percentile(all, 99)
	w.NodesRefusing = len(distinct(w.refusing))
	w.stored, w.counted, w.refusing = nil, nil, nil
}

func percentile(delays []time.Duration, p int) time.Duration {
	if len(delays) == 0 {
		return 0
	}
	slices.Sort(delays)
	return delays[len(delays)*p/100].Round(100 * time.Microsecond)
}
