package workload

import (
	"bufio"
	"context"
	"encoding/json"
	"math/rand/v2"
	"os/exec"
	"strconv"
	"time"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
)

// pagerSilence is how long a pager that has caught up must be silent to count as drained. A fall takes 5 s.
const pagerSilence = 12 * time.Second

// Pager runs `echomem watch --state --open` beside the load. Every few seconds it is killed, and started on a node that is drawn at random.
type Pager struct {
	Command func(as httpapi.Client, args ...string) *exec.Cmd
	State   string
}

// pager records the reports of a Pager as one stream.
type pager struct {
	follower
	*Pager
	reports uint64
}

func (f *feeds) page(ctx context.Context, config *Pager, nodes []httpapi.Node, rng *rand.Rand) {
	p := &pager{Pager: config, follower: follower{feeds: f, op: history.Watched, open: true}}
	p.begin()
	p.feed.Paged = true
	f.silence, f.followers = pagerSilence, append(f.followers, &p.follower)
	f.running.Go(func() {
		for ctx.Err() == nil {
			p.mu.Lock()
			p.node = nodes[rng.IntN(len(nodes))]
			p.mu.Unlock()
			p.run(ctx, time.Duration(rng.Int64N(int64(12*time.Second))))
			p.feed.Drained = ctx.Err() != nil
			p.flush()
		}
	})
}

// run records one process's reports. It kills that after a while, unless the drain has begun.
func (p *pager) run(ctx context.Context, while time.Duration) {
	agent, _ := unrevoked(ctx, p.node, "/v1/status")
	cmd := p.Command(p.node.As(agent), "watch", "--json", "--open", "--min-count", strconv.Itoa(history.Threshold), "--state", p.State)
	out, err := cmd.StdoutPipe()
	if err != nil || cmd.Start() != nil {
		sleep(ctx, time.Second)
		return
	}
	defer func() { _ = cmd.Wait() }() // it is killed
	defer context.AfterFunc(ctx, func() { _ = cmd.Process.Kill() })()
	defer time.AfterFunc(while, func() {
		if !p.draining.Load() {
			_ = cmd.Process.Kill()
		}
	}).Stop()
	p.lastHeard.Store(int64(history.Now()))
	lines := bufio.NewScanner(out)
	for lines.Buffer(nil, 1<<20); lines.Scan() && !p.ended(ctx); {
		var report struct {
			history.FeedItem
			Number uint64 `json:"report"`
		}
		if json.Unmarshal(lines.Bytes(), &report) != nil || report.Number == p.reports { // the kill cut it short, or came just after it
			continue
		}
		report.Seen, report.Count = history.Now(), report.OpenCount
		p.reports = report.Number
		p.heard("", &report.FeedItem)
	}
}
