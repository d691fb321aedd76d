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
	// Overloaded is the publishes that got 429.
	Overloaded int
	// ReadsRefused is the reads that got 429 or 503, from NodesRefusing different nodes.
	ReadsRefused, NodesRefusing int
	// StoredP99 is from sending to a 201.
	StoredP99 time.Duration
	// Counted is from sending to the claim's event on a followed feed, for
	// claims that their node accepted at the first attempt.
	CountedP50, CountedP99, WorstNodeP99 time.Duration
	// NodeP99 has each followed node's own.
	NodeP99 map[string]time.Duration

	refusing []string
	stored   []time.Duration
	counted  map[string][]time.Duration // by node
}

type timings []*Window

// layWindows divides the time from the first claim to the last.
func (k *checker) layWindows() {
	if len(k.claims) == 0 {
		return
	}
	length := cmp.Or(k.Window, 10*time.Second)
	for start, last := k.claims[0].sent, k.claims[len(k.claims)-1].sent; start <= last; {
		w := &Window{Start: start, counted: map[string][]time.Duration{}}
		k.timings = append(k.timings, w)
		next := start.Add(length)
		for _, fault := range k.faults {
			if fault.Start > start {
				next = min(next, fault.Start)
			} else if fault.Start == start {
				w.Fault = cmp.Or(fault.Note, "a fault")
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
	if e.Start != c.sent {
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	switch w := k.windowAt(c.sent); {
	case len(e.Claims) == 0:
		w.Failed++
	case e.Claims[0].Status == httpapi.Stored:
		w.Stored++
		if !k.Untimed[e.Node] {
			w.stored = append(w.stored, e.End.Sub(e.Start))
		}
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
	if k.Untimed[node] {
		return
	}
	arrivals = slices.DeleteFunc(arrivals, func(c arrival) bool {
		return !slices.ContainsFunc(c.acks, func(a ack) bool { return a.start == c.sent && a.status != httpapi.Pending }) ||
			k.Untimed[c.node]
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
	for _, r := range k.report.Refusals {
		switch {
		case len(k.claims) == 0:
		case r.IsRead() && r.Code != 0:
			w := k.windowAt(r.Start)
			w.ReadsRefused, w.refusing = w.ReadsRefused+1, append(w.refusing, r.Node)
		case r.Code == http.StatusTooManyRequests:
			k.windowAt(r.Start).Overloaded++
		}
	}
	var windows errgroup.Group
	windows.SetLimit(runtime.GOMAXPROCS(0))
	k.report.Timeline, k.report.Phases = k.timings, k.timings.phases()
	for _, w := range slices.Concat(k.report.Phases, k.report.Timeline) {
		windows.Go(func() error { w.summarise(); return nil })
	}
	_ = windows.Wait() // none fails
}

// phases merges the windows from each fault until the next.
func (t timings) phases() (phases []*Window) {
	for i, w := range t {
		if i == 0 || w.Fault != "" {
			phases = append(phases, &Window{Start: w.Start, Fault: w.Fault, counted: map[string][]time.Duration{}})
		}
		p := phases[len(phases)-1]
		p.Stored, p.Local, p.Pending, p.Failed = p.Stored+w.Stored, p.Local+w.Local, p.Pending+w.Pending, p.Failed+w.Failed
		p.Overloaded, p.ReadsRefused = p.Overloaded+w.Overloaded, p.ReadsRefused+w.ReadsRefused
		p.refusing, p.stored = append(p.refusing, w.refusing...), append(p.stored, w.stored...)
		for node, delays := range w.counted {
			p.counted[node] = append(p.counted[node], delays...)
		}
	}
	return phases
}

func (w *Window) summarise() {
	var all []time.Duration
	w.NodeP99 = map[string]time.Duration{}
	for node, delays := range w.counted {
		all, w.NodeP99[node] = append(all, delays...), percentile(delays, 99)
		w.WorstNodeP99 = max(w.WorstNodeP99, w.NodeP99[node])
	}
	w.StoredP99, w.CountedP50, w.CountedP99 = percentile(w.stored, 99), percentile(all, 50), percentile(all, 99)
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
