package load

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"tallowreach.example/echomem/internal/cluster"
)

// Reading is what one scrape of /metrics says about a node.
type Reading struct {
	at                 time.Time
	started            float64 // of the process; differs after a restart
	CPUSeconds, Claims float64
	Received, Sent     float64
	Held, Memory       float64
	Connected          float64
	linkChanges        float64
}

// meter holds a node's readings. One that failed is nil.
type meter struct {
	first, last         *Reading // around the timed traffic
	idleFirst, idleLast *Reading
	peakMemory          float64
}

// between returns how much the counters grew, if one process gave both readings.
func between(a, b *Reading) (grown Reading, took time.Duration, ok bool) {
	if a == nil || b == nil || a.started != b.started {
		return Reading{}, 0, false
	}
	return Reading{
		CPUSeconds: b.CPUSeconds - a.CPUSeconds, Claims: b.Claims - a.Claims,
		Received: b.Received - a.Received, Sent: b.Sent - a.Sent, linkChanges: b.linkChanges - a.linkChanges,
	}, b.at.Sub(a.at), true
}

// scrapeSpacing spreads the scrapes, so that a large lab on one machine feels no jolt.
const scrapeSpacing = time.Millisecond

// meterLead is how long before the timed traffic the first scrapes begin. They are the dearest, and must not delay it.
func (r *run) meterLead() time.Duration {
	return 500*time.Millisecond + time.Duration(len(r.nodes))*scrapeSpacing
}

// meterAll reads every node just before the timed traffic starts, as it ends, and at
// times in between for the sake of peak memory.
func (r *run) meterAll(ctx context.Context) {
	const every = 15 * time.Second
	start := r.start.Add(r.Warmup)
	if sleepUntil(ctx, start.Add(-r.meterLead())) {
		r.scrapeAll(ctx, func(m *meter, now *Reading) { m.first = now })
	}
	for elapsed := time.Duration(0); elapsed < r.Duration; {
		elapsed = min(elapsed+every, r.Duration)
		if !sleepUntil(ctx, start.Add(elapsed)) {
			return
		}
		r.ledger.forgetStrangers()
		r.progress("%v: %d claims stored", elapsed, r.storedInAll())
		r.scrapeAll(ctx, func(m *meter, now *Reading) { m.last = now })
	}
}

func (r *run) meterIdle(ctx context.Context) {
	const calm = 2 * time.Second
	if r.Idle == 0 || !sleepUntil(ctx, time.Now().Add(calm)) {
		return
	}
	r.progress("measuring the lab at rest for %v", r.Idle)
	r.scrapeAll(ctx, func(m *meter, now *Reading) { m.idleFirst = now })
	if sleepUntil(ctx, time.Now().Add(r.Idle)) {
		r.scrapeAll(ctx, func(m *meter, now *Reading) { m.idleLast = now })
	}
}

func (r *run) scrapeAll(ctx context.Context, keep func(*meter, *Reading)) {
	start := time.Now()
	forEach(ctx, r.sound(), func(ctx context.Context, i int, node *member) {
		sleepUntil(ctx, start.Add(time.Duration(i)*scrapeSpacing))
		now, err := Scrape(ctx, r.http, node.Node)
		if err == nil {
			node.meter.peakMemory = max(node.meter.peakMemory, now.Memory)
		}
		keep(&node.meter, now)
	})
}

// Scrape reads a node's metrics.
func Scrape(ctx context.Context, h *http.Client, node cluster.Node) (*Reading, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.API+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	response, err := h.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("/metrics answered %s", response.Status)
	}
	now := &Reading{at: time.Now()}
	wanted := map[string]*float64{
		"process_start_time_seconds":        &now.started,
		"process_cpu_seconds_total":         &now.CPUSeconds,
		"echomem_private_memory_bytes":      &now.Memory,
		"echomem_connected_nodes":           &now.Connected,
		"echomem_claims":                    &now.Held,
		"echomem_accepted_claims_total":     &now.Claims,
		"echomem_peer_received_bytes_total": &now.Received,
		"echomem_peer_sent_bytes_total":     &now.Sent,
		"echomem_link_changes_total":        &now.linkChanges,
	}
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		name, value, _ := strings.Cut(lines.Text(), " ")
		if field := wanted[name]; field != nil {
			if *field, err = strconv.ParseFloat(value, 64); err != nil {
				return nil, err
			}
		}
	}
	if err := lines.Err(); err != nil {
		return nil, err
	}
	now.Claims = max(now.Claims, now.Held) // a release that is measured for comparison has no such total
	return now, nil
}
