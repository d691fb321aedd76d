package checker

import (
	"cmp"
	"slices"
	"time"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
)

// Window describes the claims first sent in one stretch of the run. Delays are
// reported and never judged.
type Window struct {
	Start history.Time
	// The outcomes of first attempts. Failed covers refusals and unknowns.
	Stored, Local, Pending, Failed int
	// StoredP99 is from sending to a 201.
	StoredP99 time.Duration
	// Counted is from sending to the claim's event on a followed feed, for
	// claims that their node accepted at the first attempt.
	CountedP50, CountedP99, WorstNodeP99 time.Duration

	stored  []time.Duration
	counted map[string][]time.Duration // by node
}

type timings []*Window

// windowOf needs k.mu.
func (k *checker) windowOf(c *claim) *Window {
	began, windowLength := k.claims[0].sent, cmp.Or(k.Window, 10*time.Second)
	if !k.WindowsFrom.IsZero() {
		offset := began.Sub(history.Time(k.WindowsFrom.UnixMicro())) % windowLength
		began = began.Add(-(offset + windowLength) % windowLength)
	}
	i := int(c.sent.Sub(began) / windowLength)
	for n := len(k.timings); n <= i; n++ {
		k.timings = append(k.timings, &Window{Start: began.Add(time.Duration(n) * windowLength), counted: map[string][]time.Duration{}})
	}
	return k.timings[i]
}

func (k *checker) timePublish(c *claim, e *history.Event) {
	if e.Start != c.sent {
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	switch w := k.windowOf(c); {
	case len(e.Claims) == 0:
		w.Failed++
	case e.Claims[0].Status == httpapi.Stored:
		w.Stored++
		w.stored = append(w.stored, e.End.Sub(e.Start))
	case e.Claims[0].Status == httpapi.Local:
		w.Local++
	default:
		w.Pending++
	}
}

// timeArrival needs k.mu.
func (k *checker) timeArrival(c *claim, node string, seen history.Time) {
	atOnce := slices.ContainsFunc(c.acks, func(a ack) bool { return a.start == c.sent && a.status != httpapi.Pending })
	if atOnce && !slices.Contains(k.Untimed, node) {
		w := k.windowOf(c)
		w.counted[node] = append(w.counted[node], seen.Sub(c.sent))
	}
}

func (k *checker) summarise() {
	k.report.Sent = len(k.claims)
	for _, c := range k.claims {
		k.report.HighestCount = max(k.report.HighestCount, c.origins)
	}
	for _, w := range k.timings {
		var all []time.Duration
		for _, delays := range w.counted {
			all = append(all, delays...)
			w.WorstNodeP99 = max(w.WorstNodeP99, percentile(delays, 99))
		}
		w.StoredP99, w.CountedP50, w.CountedP99 = percentile(w.stored, 99), percentile(all, 50), percentile(all, 99)
		w.stored, w.counted = nil, nil
	}
	k.report.Timeline = k.timings
}

func percentile(delays []time.Duration, p int) time.Duration {
	if len(delays) == 0 {
		return 0
	}
	slices.Sort(delays)
	return delays[len(delays)*p/100].Round(100 * time.Microsecond)
}
