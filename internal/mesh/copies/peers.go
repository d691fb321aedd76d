package copies

import (
	"slices"
	"time"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/roster"
	"tallowreach.example/echomem/internal/mesh/wire"
)

const (
	// hedge is how long a peer may take over an answer before another is asked as well.
	hedge = 250 * time.Millisecond
	// retryAfter is the wait before asking again, when the last try got nowhere.
	retryAfter = 50 * time.Millisecond
	// dialEvery separates dials for a publish. A handover has no caller waiting, and dials a tenth as often.
	dialEvery = 150 * time.Millisecond
	// linkIdle is how long a link is kept for another publish.
	linkIdle = 30 * time.Second
	maxLinks = 4
)

// peer is a link on which this node may ask: a neighbour in the tree, or a copy link that it has dialled.
type peer struct {
	link *links.Link
	// waiting lists the requests for the next Confirm, which have waited since waitingSince. reading is set while a job
	// reads the blocks for one.
	waiting      []*Request
	waitingSince time.Duration
	reading      bool
	asked        []*question
	// refused counts the answers in a row that got nowhere.
	refused int
}

// Add takes a new neighbour in the tree.
func (c *Copies) Add(l *links.Link) {
	c.peers = append(c.peers, &peer{link: l})
	c.retry()
}

func (c *Copies) keepLinks() {
	for _, l := range c.links.All() {
		idle := linkIdle
		if !l.Dialled() {
			idle *= 2 // it is for the dialler to hang up
		}
		if l.Open() && l.Purpose() == wire.Copy && c.links.Idle(l, idle) {
			c.links.Drop(l, "idle")
		}
	}
	c.peers = slices.DeleteFunc(c.peers, func(p *peer) bool {
		if len(p.asked) > 0 && c.links.Due(p.asked[0].at+links.MaxSilence) && p.link.Purpose() == wire.Copy {
			c.links.Drop(p.link, "it does not answer")
		}
		if p.link.Closed() && len(p.waiting)+len(p.asked) > 0 {
			c.retry()
		}
		return p.link.Closed()
	})
}

// suits reports whether a copy on n is worth having beside this node's and the holders'. Where the whole lab is on one
// host, any other node will do.
func (c *Copies) suits(n *identity.Node, holders []identity.Node) bool {
	r := c.links.Roster()
	if c.hostsOf != r {
		c.hostsOf, c.manyHosts = r, slices.ContainsFunc(r.Nodes, func(n identity.Node) bool { return n.Host != r.Self.Host })
	}
	clashes := func(o identity.Node) bool { return o.Name == n.Name || c.manyHosts && o.Host == n.Host }
	return !n.Retired && n.Address != "" && !clashes(r.Self) && !slices.ContainsFunc(holders, clashes)
}

// ask puts r to the best peer at hand, and dials another if there is none or the best keeps refusing.
func (c *Copies) ask(r *Request, uplink *links.Link) {
	var best *peer
	for _, p := range c.peers {
		if p.link.Open() && !c.unresponsive(p) && c.suits(p.link.Peer(), r.excluded) && (best == nil || p.cost(r, uplink) < best.cost(r, uplink)) {
			best = p
		}
	}
	if best == nil || best.refused > 1 {
		c.dial(r)
	}
	if r.dueAt = c.links.After(c.patience(hedge)); best == nil {
		r.dueAt = c.links.After(retryAfter)
		return
	}
	if best.has(r) { // its patience has grown since it was asked
		r.dueAt = c.links.After(c.overdueAt(best) - c.links.Now())
		return
	}
	if len(best.waiting) == 0 {
		best.waitingSince = c.links.Now()
	}
	best.waiting = append(best.waiting, r)
}

func (p *peer) has(r *Request) bool {
	return slices.Contains(p.waiting, r) || slices.ContainsFunc(p.asked, func(q *question) bool { return q.about(r) })
}

// cost prefers a peer that has not refused, then the one that a handover has begun with, then the uplink, then a child.
func (p *peer) cost(r *Request, uplink *links.Link) int {
	cost := 8 * p.refused
	if p.link.Hello().Process != r.process {
		cost += 4
	}
	if p.link.Purpose() == wire.Copy {
		cost += 2
	} else if p.link != uplink {
		cost++
	}
	return cost
}

func (c *Copies) unresponsive(p *peer) bool {
	return len(p.asked)+len(p.waiting) > 0 && c.links.Now() >= c.overdueAt(p)
}

// overdueAt returns when a peer that has been asked something is to be passed over.
func (c *Copies) overdueAt(p *peer) time.Duration {
	if len(p.asked) > 0 {
		return p.asked[0].at + c.patience(hedge)
	}
	return p.waitingSince + c.patience(hedge)
}

// patience stretches a wait, so that a slow peer is not taken for a silent one.
func (c *Copies) patience(usual time.Duration) time.Duration {
	return max(c.links.Patience(usual), usual+2*c.slowest.At(c.links.Now()))
}

// worth prefers a node in this one's tree, and of those a sibling. Both holders send a claim up, so the node at which
// their paths meet gets it twice, and that should not always be the root.
func (c *Copies) worth(rank int, members roster.Set) int {
	switch {
	case !members.Has(rank) || c.links.Shuns(&c.links.Roster().Nodes[rank]):
		return 0
	case c.host.IsSibling(rank):
		return 2
	}
	return 1
}

// dial dials a random one of the best peers that suit r.
func (c *Copies) dial(r *Request) {
	gap := c.patience(dialEvery)
	if r.handover {
		gap *= 10
	}
	if c.links.Now() < c.dialledAt+gap {
		return
	}
	c.dialledAt = c.links.Now()
	nodes, members := c.links.Roster().Nodes, c.host.Members()
	var choice *identity.Node
	best := -1
	for _, rank := range c.links.Rand.Perm(len(nodes)) {
		n := &nodes[rank]
		linked := func(p *peer) bool { return p.link.Peer().Name == n.Name }
		if c.suits(n, r.excluded) && !slices.ContainsFunc(c.peers, linked) {
			if worth := c.worth(rank, members); worth > best {
				choice, best = n, worth
			}
		}
	}
	if choice == nil {
		return
	}
	// A dial that has yet to open is left alone, for its name may be slow to look up.
	spare := slices.DeleteFunc(slices.Clone(c.peers), func(p *peer) bool { return p.link.Purpose() != wire.Copy || !p.link.Open() })
	if len(spare) >= maxLinks {
		c.links.Drop(spare[0].link, "it has confirmed nothing")
	}
	c.peers = append(c.peers, &peer{link: c.links.Dial(*choice, wire.Copy)})
}
