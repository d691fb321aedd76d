package limit

import (
	"context"
	"slices"
	"sync"
	"time"

	"tallowreach.example/echomem/client"
)

// A Budget shares something among agents. An agent can always have what is assured.
// It can have up to most while all agents together hold no more than all.
type Budget struct {
	of                 string
	Assured, Most, All int64

	mu      sync.Mutex
	total   int64
	held    map[string]int64     // by agent
	waiting map[string][]*waiter // by agent, oldest first
	shortAt time.Time            // when an agent was last refused because of what others hold
}

// A Share is what one call holds of a budget. It is enlarged before the memory that it pays for is taken.
type Share struct {
	Budget *Budget
	agent  string
	Size   int64
}

type waiter struct {
	size    int64
	granted chan struct{}
}

func NewBudget(of string, assured, most, all int64) *Budget {
	return &Budget{of: of, Assured: assured, Most: most, All: all, held: map[string]int64{}, waiting: map[string][]*waiter{}}
}

// ShareOf returns an empty share for a call.
func (b *Budget) ShareOf(agent string) Share { return Share{Budget: b, agent: agent} }

func (b *Budget) fits(agent string, n int64) bool {
	held := b.held[agent] + n
	return held <= b.Most && (held <= b.Assured || b.total+n <= b.All)
}

func (b *Budget) add(agent string, n int64) { b.held[agent], b.total = b.held[agent]+n, b.total+n }

// giveBack passes what an agent no longer holds to those that wait.
func (b *Budget) giveBack(agent string, n int64) {
	b.add(agent, -n)
	for agent, queue := range b.waiting {
		for ; len(queue) > 0 && b.fits(agent, queue[0].size); queue = queue[1:] {
			b.add(agent, queue[0].size)
			close(queue[0].granted)
		}
		b.waiting[agent] = queue
		if len(queue) == 0 {
			delete(b.waiting, agent)
		}
	}
}

// ShortSince reports whether an agent has been refused, since a moment, because of what others hold.
func (b *Budget) ShortSince(moment time.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.shortAt.After(moment)
}

// Grow makes the share at least so large, or refuses. A refusal empties it in the same step,
// so of several calls that outgrow the budget together, the last has room to finish.
func (s *Share) Grow(size int64) error {
	if size <= s.Size {
		return nil
	}
	b, more := s.Budget, size-s.Size
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.fits(s.agent, more) {
		b.add(s.agent, more)
		s.Size = size
		return nil
	}
	cause := "this agent has too many %s in flight"
	if b.held[s.agent]+more <= b.Most {
		cause, b.shortAt = "this node has too many %s in flight, and this agent has its share", time.Now()
	}
	b.giveBack(s.agent, s.Size)
	s.Size = 0
	return refuse(client.ProblemOverShare, cause, b.of)
}

// Await gives an empty share a size, once there is room. It is for a call that it is too late to refuse.
// The size is no more than is assured, so a call waits only for others of its own agent.
func (s *Share) Await(ctx context.Context, size int64) error {
	b := s.Budget
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.waiting[s.agent]) == 0 && b.fits(s.agent, size) {
		b.add(s.agent, size)
		s.Size = size
		return nil
	}
	w := &waiter{size, make(chan struct{})}
	b.waiting[s.agent] = append(b.waiting[s.agent], w)
	b.mu.Unlock()
	select {
	case <-w.granted:
	case <-ctx.Done():
	}
	b.mu.Lock()
	if i := slices.Index(b.waiting[s.agent], w); ctx.Err() != nil && i >= 0 {
		b.waiting[s.agent] = slices.Delete(b.waiting[s.agent], i, i+1)
		b.giveBack(s.agent, 0) // the next may be smaller
		return ctx.Err()
	}
	s.Size = size
	return nil
}

// Shrink makes the share at most so large.
func (s *Share) Shrink(size int64) {
	if size < s.Size {
		s.Budget.mu.Lock()
		defer s.Budget.mu.Unlock()
		s.Budget.giveBack(s.agent, s.Size-size)
		s.Size = size
	}
}

func (s *Share) Release() { s.Shrink(0) }

// InUse returns what all agents hold.
func (b *Budget) InUse() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.total
}
