package load

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// reading is what one scrape of /metrics says about a node.
type reading struct {
	at                  time.Time
	started             float64 // of the process; differs after a restart
	cpuSeconds, claims  float64
	received, sent      float64
	linkChanges, memory float64
}

// meter holds a node's readings. A nil reading is one that failed.
type meter struct {
	first, last         *reading // around the timed traffic
	idleFirst, idleLast *reading
	peakMemory          float64
}

// between returns how much the counters grew, if one process gave both readings.
func between(a, b *reading) (grown reading, took time.Duration, ok bool) {
	if a == nil || b == nil || a.started != b.started {
		return reading{}, 0, false
	}
	return reading{
		cpuSeconds: b.cpuSeconds - a.cpuSeconds, claims: b.claims - a.claims,
		received: b.received - a.received, sent: b.sent - a.sent, linkChanges: b.linkChanges - a.linkChanges,
	}, b.at.Sub(a.at), true
}

// meterAll reads every node as the timed traffic starts, as it ends, and at
// times in between for the sake of peak memory.
func (r *run) meterAll(ctx context.Context) {
	const every = 15 * time.Second
	start := r.start.Add(r.Warmup)
	if sleepUntil(ctx, start) {
		r.scrapeAll(ctx, func(m *meter, now *reading) { m.first = now })
	}
	for elapsed := time.Duration(0); elapsed < r.Duration; {
		elapsed = min(elapsed+every, r.Duration)
		if !sleepUntil(ctx, start.Add(elapsed)) {
			return
		}
		r.ledger.forgetStrangers()
		r.progress("%v: %d claims stored", elapsed, len(r.ledger.storedSoFar()))
		r.scrapeAll(ctx, func(m *meter, now *reading) { m.last = now })
	}
}

func (r *run) meterIdle(ctx context.Context) {
	const calm = 2 * time.Second
	if r.Idle == 0 || !sleepUntil(ctx, time.Now().Add(calm)) {
		return
	}
	r.progress("measuring the lab at rest for %v", r.Idle)
	r.scrapeAll(ctx, func(m *meter, now *reading) { m.idleFirst = now })
	if sleepUntil(ctx, time.Now().Add(r.Idle)) {
		r.scrapeAll(ctx, func(m *meter, now *reading) { m.idleLast = now })
	}
}

// scrapeAll spreads its calls, so that a large lab on one machine feels no jolt.
func (r *run) scrapeAll(ctx context.Context, keep func(*meter, *reading)) {
	const spacing = time.Millisecond
	start := time.Now()
	forEach(ctx, r.sound(), func(ctx context.Context, i int, node *member) {
		sleepUntil(ctx, start.Add(time.Duration(i)*spacing))
		now, err := r.scrape(ctx, node)
		if err == nil {
			node.meter.peakMemory = max(node.meter.peakMemory, now.memory)
		}
		keep(&node.meter, now)
	})
}

func (r *run) scrape(ctx context.Context, node *member) (*reading, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.API+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	response, err := r.http.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("/metrics answered %s", response.Status)
	}
	now := &reading{at: time.Now()}
	wanted := map[string]*float64{
		"process_start_time_seconds":        &now.started,
		"process_cpu_seconds_total":         &now.cpuSeconds,
		"echomem_private_memory_bytes":      &now.memory,
		"echomem_claims":                    &now.claims,
		"echomem_peer_received_bytes_total": &now.received,
		"echomem_peer_sent_bytes_total":     &now.sent,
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
	return now, nil
}
