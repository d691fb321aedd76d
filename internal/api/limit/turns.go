package limit

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// Turns queues the work that may take a core for long, or megabytes. One agent
// has at most half of the turns, and so of the cores. It has as few places in
// the common queue, so another agent never waits behind its backlog.
type Turns struct {
	each    int64
	common  *semaphore.Weighted
	byAgent sync.Map // of *semaphore.Weighted
}

// NewTurns returns the turns for so many cores.
func NewTurns(cores int) *Turns {
	each := int64(min(max(cores/2, 1), 8))
	return TurnsOf(each, 2*each)
}

// TurnsOf returns so many turns for each agent, and so many for all.
func TurnsOf(each, all int64) *Turns {
	return &Turns{each: each, common: semaphore.NewWeighted(all)}
}

// Take waits for the agent's turn, unless ctx ends first.
func (t *Turns) Take(ctx context.Context, agent string) (end func(), err error) {
	value, known := t.byAgent.Load(agent)
	if !known {
		value, _ = t.byAgent.LoadOrStore(agent, semaphore.NewWeighted(t.each))
	}
	own := value.(*semaphore.Weighted)
	if err := own.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	if err := t.common.Acquire(ctx, 1); err != nil {
		own.Release(1)
		return nil, err
	}
	return func() { t.common.Release(1); own.Release(1) }, nil
}

// Run calls work in the agent's turn, unless ctx ends first.
func (t *Turns) Run(ctx context.Context, agent string, work func() error) error {
	end, err := t.Take(ctx, agent)
	if err != nil {
		return err
	}
	defer end()
	return work()
}
