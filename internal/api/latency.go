package api

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

func newLatency(registry *prometheus.Registry) *prometheus.HistogramVec {
	latency := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "echomem_request_seconds", Help: "Time from a request's headers to the end of its reply or refusal, by the call's id in the OpenAPI document. Streams, exports and imports are left out.",
		Buckets: []float64{.001, .0025, .005, .01, .025, .05, .1, .25, .5, 1, 2.5, 5, 10},
	}, []string{"call"})
	registry.MustRegister(latency)
	return latency
}

// timer returns what records the length of one of a route's calls. A route has no series until it is called.
// Streams and transfers last as long as their callers like, and are left out, as are the monitors' own calls.
func (s *server) timer(r route) func(began time.Time) {
	if r.callers() == anyone || r.slots == s.limits.streams || r.slots == s.limits.transfers {
		return func(time.Time) {}
	}
	series := sync.OnceValue(func() prometheus.Observer { return s.latency.WithLabelValues(r.id) })
	return func(began time.Time) { series().Observe(time.Since(began).Seconds()) }
}
