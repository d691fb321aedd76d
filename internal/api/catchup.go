package api

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/mesh"
	"tallowreach.example/echomem/internal/progress"
)

// catchUpOf returns nil unless a refill or a rebuild is under way.
func catchUpOf(task client.Task, r progress.Report) *client.CatchUp {
	if !r.Running() {
		return nil
	}
	return &client.CatchUp{Task: task, Done: r.Share(), SecondsLeft: int64(r.Remaining().Seconds())}
}

// Unavailable answers with 503 and the reason, for a node that has no store open. During a rebuild it also serves a few metrics.
func Unavailable(reason string, roster int, rebuild progress.Report) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if rebuild.Running() && r.URL.Path == "/metrics" {
			registry := prometheus.NewRegistry()
			registry.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) { collectReadiness(out, false, rebuild) }))
			promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true}).ServeHTTP(w, r)
			return
		}
		c := newCall(w, r)
		c.cover(mesh.Status{Roster: roster})
		refusal := refuse(client.ProblemUnavailable, "%s", withoutReady(reason))
		if refusal.CatchUp = catchUpOf(client.Rebuild, rebuild); refusal.CatchUp != nil {
			refusal.Detail = rebuildReason(rebuild)
		}
		c.refuse(refusal)
	})
}

var (
	readiness   = prometheus.NewDesc("echomem_ready", "1 when ready, 0 while catching up or held back by a restore.", nil, nil)
	catchUpDone = prometheus.NewDesc("echomem_catch_up_done_ratio", "How much of a refill or a rebuild is done. 0 when there is none.", nil, nil)
	catchUpLeft = prometheus.NewDesc("echomem_catch_up_left_seconds", "About how long the rest will take. 0 when that is not known.", nil, nil)
)

func collectReadiness(out chan<- prometheus.Metric, ready bool, r progress.Report) {
	out <- prometheus.MustNewConstMetric(readiness, prometheus.GaugeValue, oneIf(ready))
	out <- prometheus.MustNewConstMetric(catchUpDone, prometheus.GaugeValue, r.Share())
	out <- prometheus.MustNewConstMetric(catchUpLeft, prometheus.GaugeValue, r.Remaining().Seconds())
}
