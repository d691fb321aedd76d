package copies

import (
	"slices"
	"sort"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/wire"
)

// relistAfter is the wait before listing the pool again, when that has failed.
const relistAfter = time.Second

// Handover starts asking one more peer, beside the holders so far, to flush this node's records and log, and its pool, and to
// adopt that.
func (c *Copies) Handover(holders []identity.Node, done func()) *Request {
	return c.handOver(&Request{excluded: holders, drain: true, unlisted: true, done: done})
}

func (c *Copies) handOver(r *Request) *Request {
	r.handover, r.began = true, c.links.Now()
	c.requests = append(c.requests, r)
	return r
}

// passOver takes an answer from a node that is leaving, or has been retired since it was asked. A drain ends if no other is left.
func (c *Copies) passOver(r *Request, p *peer) {
	r.dueAt = 0
	if !r.drain {
		return
	}
	if name := p.link.Peer().Name; p.leaving && !slices.Contains(r.Leaving, name) {
		r.Leaving = append(r.Leaving, name)
	}
	r.anyZone = r.anyZone || !c.possible(r) && !c.placement().required
	if !c.possible(r) {
		c.complete(r)
	}
}

// noteLog takes a peer's word on whether it has the log of a drain. One that is refilling may take hours over that.
func (c *Copies) noteLog(p *peer, level bool) {
	if level {
		p.behindAt = 0
	} else if p.behindAt == 0 {
		p.behindAt = c.links.Now()
		if p.link.Hello().Ready {
			p.behindAt += drainPatience
		}
	}
}

// noteFull lists in r the peers that have no room for the rest of its pool, and counts them. Each keeps what it has taken,
// so after a few a drain tries no others, or it would fill every pool in the lab.
func (c *Copies) noteFull(r *Request) int {
	r.Full = nil
	for _, p := range c.peers {
		if p.full && len(r.open) > 0 && c.suits(p.link.Peer(), r) {
			r.Full = append(r.Full, p.link.Peer().Name)
		}
	}
	return len(r.Full)
}

// list finds the pending claims that a handover is to ask about.
func (c *Copies) list(r *Request) {
	var lasting, mere []claim.ID
	var err error
	r.listing = true
	c.links.Work(func() { lasting, mere, err = c.store.PendingIDs() }, func() {
		r.listing = false
		if err != nil {
			r.dueAt = c.links.After(relistAfter)
		} else if !r.over {
			r.lasting = len(lasting)
			if r.drain { // the young copies are adopted too. An old one's claim may have expired, so it stays a copy.
				slices.SortFunc(mere, func(a, b claim.ID) int { return b.Compare(a) })
				r.lasting += sort.Search(len(mere), func(i int) bool { return mere[i].Clock() < c.host.Own().Horizon })
			}
			r.begin(append(lasting, mere...), c.host.Head())
			r.unlisted, r.needs = false, slices.Repeat([]wire.Holding{wire.Pooled}, len(r.ids))
		}
	})
}

// next returns the indexes that may share a Confirm, and whether they are to be adopted.
func (r *Request) next() (indexes []int, adopt bool) {
	if !r.handover {
		return r.open, false
	} else if !r.level {
		return nil, false
	} else if n, _ := slices.BinarySearch(r.open, r.lasting); n > 0 {
		return r.open[:n], true
	}
	return r.open, false
}
