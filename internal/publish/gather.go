package publish

import (
	"errors"
	"sync"
	"time"
)

// longestGather bounds the wait for an earlier group, which takes ConfirmDeadline on a node that is cut off.
const longestGather = 10 * time.Millisecond

var errGroupAbandoned = errors.New("the request that was publishing this claim failed")

// gatherer joins the single claims that come while others are under way, so that they share one write, one flush
// and one request for a second copy. The busier the node, the less each costs; on a quiet one none waits.
type gatherer struct {
	mu sync.Mutex
	// open is the group that can still be joined, if any, and last the two newest of all. Two may be under way
	// at once, since the first spends most of its time waiting for a keeper.
	open *group
	last [2]*group
}

type group struct {
	claims []*Outcome
	done   chan struct{}
	err    error // set before done is closed
}

// join returns once publish, this caller's or another's, has been through a group that has p in it.
func (g *gatherer) join(p *Outcome, publish func([]*Outcome) error) error {
	g.mu.Lock()
	if open := g.open; open != nil {
		open.claims = append(open.claims, p)
		g.mu.Unlock()
		<-open.done
		return open.err
	}
	before, own := g.last[0], &group{claims: []*Outcome{p}, done: make(chan struct{}), err: errGroupAbandoned}
	g.open, g.last = own, [2]*group{g.last[1], own}
	g.mu.Unlock()
	defer close(own.done)

	if before != nil {
		before.await(longestGather)
	}
	g.mu.Lock()
	g.open = nil
	g.mu.Unlock()
	own.err = publish(own.claims)
	return own.err
}

func (g *group) await(limit time.Duration) {
	select {
	case <-g.done:
		return // and no timer is set
	default:
	}
	select {
	case <-g.done:
	case <-time.After(limit):
	}
}
