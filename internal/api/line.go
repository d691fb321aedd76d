package api

import (
	"context"
	"slices"
	"sync"
	"time"
)

// These are the times of the lab's own queue: see package flow.
const longestLine, longestWait = time.Second, 6 * time.Second

// lines lets one batch of each agent wait in the lab's queue, and has its others wait behind that. The lab
// refuses all that wait once the first has waited for long, so one agent's backlog must not be there.
type lines struct {
	mu      sync.Mutex
	byAgent map[string][]*place // oldest first
}

type place struct {
	since time.Time
	first chan struct{} // closed once it leads its line
}

// pass calls admit once the agent's earlier batches have had their answers. It returns nil if
// they come faster than that, or ctx ends.
func (l *lines) pass(ctx context.Context, agent string, admit func() (leave func())) (leave func()) {
	p := l.join(agent)
	if p == nil {
		return nil
	}
	defer l.quit(agent, p)
	select {
	case <-p.first:
		return admit()
	case <-time.After(longestWait):
	case <-ctx.Done():
	}
	return nil
}

func (l *lines) join(agent string) *place {
	l.mu.Lock()
	defer l.mu.Unlock()
	p, line := &place{time.Now(), make(chan struct{})}, l.byAgent[agent]
	if len(line) == 0 {
		close(p.first)
	} else if p.since.Sub(line[0].since) > longestLine {
		return nil
	}
	l.byAgent[agent] = append(line, p)
	return p
}

func (l *lines) quit(agent string, p *place) {
	l.mu.Lock()
	defer l.mu.Unlock()
	i := slices.Index(l.byAgent[agent], p)
	line := slices.Delete(l.byAgent[agent], i, i+1)
	if l.byAgent[agent] = line; i == 0 && len(line) > 0 {
		close(line[0].first)
	}
}
