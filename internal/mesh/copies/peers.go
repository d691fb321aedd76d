package copies

import (
	"slices"
	"time"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/roster"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/retention"
)

const (
	// hedge is the least that a peer may take over an answer before another is asked as well. A handover has no
	// caller waiting, and allows ten times as long.
	hedge = 6 * groupGap
	// lastHedge is the most that a publish waits for one peer, however slow that has been. It leaves another a quarter of the publish's time.
	lastHedge = 1500 * time.Millisecond
	// retryAfter is the wait before asking again, when the last try got nowhere.
	retryAfter = 2 * hedge
	// A drain gives a peer so long to take some of the pool, or to pull the log, before it tries another.
	drainPatience = 2 * time.Second
	// tendEvery is how soon the links follow the keepers.
	tendEvery = 10 * hedge
	// A link on which nothing has been asked for probeEvery is timed again, or closed if it is not needed.
	probeEvery = 20 * time.Second
	// A peer that is leaving is probed every recheckEvery, since its drain may be given up.
	recheckEvery = time.Second
	// A node keeps links to so many candidates for a second copy, and to no more than maxSpares beside its keepers.
	candidates, maxSpares = 2, 4
)

// peer is a copy link on which this node asks: to a keeper, or else to a spare.
type peer struct {
	link *links.Link
	// first is set for the keeper in the first tree, and gathers if the lab is large and busy enough for keepers to gather.
	keeper, first, gathers bool
	// spans is set if it is the link that is kept to its zone.
	spans bool
	// unsent is the blocks for the next Confirm, which were held at cut, and waiting the requests. reading is set while a job reads more blocks.
	unsent  unsent
	cut     retention.Cut
	waiting []*Request
	reading bool
	asked   []*question
	// It was last asked at askedAt, and for a request at usedAt.
	askedAt, usedAt time.Duration
	// usual is about the longest that its recent answers took, and refused counts those in a row that got nowhere.
	usual   time.Duration
	refused int
	// vouched is at least the number of pending claims whose second copy rests on this link. polled is set once the
	// present audit has asked the peer about all, and sends spaces its tries to send it any.
	vouched uint64
	polled  bool
	sends   backoff
	// taken is the most of the pool that a drain has found it to hold. From behindAt, unless that is 0, it is taking too
	// long to pull the log for one.
	taken    uint64
	behindAt time.Duration
	// full is set if it had no room for the last claims that a drain sent.
	full bool
	// leaving is what its last answer said. Such a peer's word counts for nothing: its drain may not cover what it takes now.
	leaving bool
}

func (c *Copies) noteLeaving(p *peer, leaving bool) {
	p.leaving = leaving
	if leaving {
		c.failedAt[p.link.Peer().Name] = c.links.Now()
	}
}

// serves reports whether a peer is worth asking, about a request if one is given. A drain hears afresh who is leaving.
func (c *Copies) serves(p *peer, r *Request) bool {
	return p.link.Open() && c.suits(p.link.Peer(), r) && (!p.leaving || r != nil && r.drain)
}

func (c *Copies) behind(p *peer) bool { return p.behindAt != 0 && c.links.Now() >= p.behindAt }

func (p *peer) noteTime(took time.Duration) {
	if took > p.usual {
		p.usual += (took - p.usual) / 2
	} else {
		p.usual -= (p.usual - took) / 8
	}
}

// patience is how long the peer may take over an answer.
func (p *peer) patience(least time.Duration) time.Duration {
	return max(least, 5*max(p.usual, p.link.RoundTrip())/2)
}

func (p *peer) isAmong(nodes []*identity.Node) bool {
	return slices.ContainsFunc(nodes, func(n *identity.Node) bool { return n.Name == p.link.Peer().Name })
}

func (p *peer) has(r *Request) bool {
	return slices.Contains(p.waiting, r) || slices.ContainsFunc(p.asked, func(q *question) bool { return q.about(r) })
}

// forgetClosed also closes each link that has stopped answering. A peer speaks while a question is slow to reach it.
func (c *Copies) forgetClosed() {
	for _, p := range c.peers {
		if l := p.link; l.Closed() && !l.Connected() && !c.reaches(l.Peer()) {
			c.askToCallBack(l.Peer())
		}
	}
	c.peers = slices.DeleteFunc(c.peers, func(p *peer) bool {
		if len(p.asked) > 0 && c.links.Due(p.asked[0].at+links.MaxSilence) && c.links.Silent(p.link, links.MaxSilence) {
			c.links.Drop(p.link, "it does not answer")
		}
		if p.link.Closed() && len(p.waiting)+len(p.asked) > 0 {
			c.retry()
		}
		if p.link.Closed() {
			c.lone += p.vouched
		}
		if p.link.Closed() && (!p.link.Connected() || c.behind(p)) {
			c.failedAt[p.link.Peer().Name] = c.links.Now()
		}
		return p.link.Closed()
	})
}

// tend keeps a link to each keeper. A keeper that is on this host, in this zone or far away is no candidate for a second copy,
// so a spare stands in for it.
func (c *Copies) tend() {
	now, keepers, head := c.links.Now(), c.host.Keepers(), c.host.Head()
	gathering := c.links.Roster().Len() > crowd && head >= c.tendedHead+uint64((now-c.tendedAt)*crowd/crowdTime)
	c.tendedAt, c.tendedHead = now, head
	for _, n := range keepers {
		if !c.linked(n) && !c.links.Shuns(n) {
			c.dial(n)
		}
	}
	wanted := candidates
	for _, p := range c.peers {
		p.keeper = p.isAmong(keepers)
		p.first, p.gathers = p.keeper && keepers[0].Name == p.link.Peer().Name, gathering
		if p.keeper && !p.leaving && p.link.RoundTrip() < hedge/3 && c.suits(p.link.Peer(), nil) {
			wanted--
		}
	}
	c.spanZones()
	for _, p := range slices.Backward(c.peers) {
		if c.store.Waiting() == 0 {
			p.vouched = 0
		}
		suits := c.suits(p.link.Peer(), nil)
		if !p.keeper && !p.leaving && suits {
			wanted--
		}
		switch {
		case !p.link.Open() || len(p.asked) > 0:
		case !p.keeper && (wanted < 0 || !suits) && now > p.usedAt+probeEvery && p.vouched == 0 && len(c.audit.open) == 0:
			c.links.Drop(p.link, "idle")
		case now > p.askedAt+probeEvery || p.leaving && now > p.askedAt+recheckEvery:
			c.probe(p)
		}
	}
	if wanted > 0 {
		c.dialSpare(nil, member)
	}
}

func (c *Copies) probe(p *peer) { c.send(p, new(question), &wire.Confirm{Cut: p.cut}) }

func (c *Copies) linked(n *identity.Node) bool {
	return slices.ContainsFunc(c.peers, func(p *peer) bool { return p.link.Peer().Name == n.Name })
}

func (c *Copies) dial(n *identity.Node) { c.add(c.links.Dial(*n, wire.Copy)) }

func (c *Copies) add(l *links.Link) {
	now := c.links.Now()
	c.peers = append(c.peers, &peer{link: l, askedAt: now, usedAt: now})
}

// ask puts r to the best peer that does not have it yet. It dials a spare if all are late, or the best keeps refusing.
func (c *Copies) ask(r *Request) {
	now, least := c.links.Now(), hedge
	if r.handover {
		least *= 10
	}
	allowed := least
	if r.drain && len(r.ids) > 0 {
		allowed = drainPatience
	}
	spent := r.drain && c.noteFull(r) >= maxSpares
	var best *peer
	var quickest time.Duration // the least patience of a peer that suits, if any does
	prompt := false
	for _, p := range c.peers {
		if !c.serves(p, r) || spent && !p.full {
			continue
		}
		if patience := p.patience(least); quickest == 0 || patience < quickest {
			quickest = patience
		}
		if !p.has(r) && (best == nil || c.cost(p, r, allowed) < c.cost(best, r, allowed)) {
			best, prompt = p, !c.late(p, allowed) && p.refused <= 1 && (!r.drain || !c.behind(p))
		}
	}
	// A handover has its holder pull, which the keepers of a whole lab should be spared.
	sparing := r.handover && prompt && best.keeper && now < r.began+least
	if wait := c.links.Patience(2 * quickest); !spent && (sparing || !prompt && now >= r.began+wait) && now >= c.dialledAt+wait+least {
		c.dialSpare(r, failed)
	}
	if best == nil || sparing && slices.ContainsFunc(c.peers, func(p *peer) bool { return !p.link.Open() }) {
		r.dueAt = c.links.After(hedge)
		return
	}
	best.waiting, best.usedAt = append(best.waiting, r), now
	wait := best.patience(allowed)
	if r.first != nil && r.asking == nil {
		if second := c.partner(best, r, allowed); second != nil {
			second.waiting, second.usedAt = append(second.waiting, r), now
			wait = max(wait, second.patience(allowed))
		}
	}
	if !r.handover {
		wait = min(wait, lastHedge)
	}
	r.asking, r.dueAt = best, c.links.After(wait)
}

// late reports whether a peer owes an answer for longer than it may.
func (c *Copies) late(p *peer, least time.Duration) bool {
	return len(p.asked) > 0 && c.links.Now() >= p.asked[0].at+p.patience(least)
}

// cost prefers a peer that is not late, nor in a zone with one that is, then one that has not refused, then the one that a handover has begun with, and
// then the quickest. A keeper has the claims of a publish anyway, and is allowed its wait for a group. The first counts as
// the quickest while it is well within the hedge: if all nodes ask that, the second need not flush, and can gather for longer.
//
// A drain is asked for again and again, so it goes on with whoever has most of the pool. Peers that are behind take turns, last.
func (c *Copies) cost(p *peer, r *Request, least time.Duration) time.Duration {
	cost := max(p.usual, p.link.RoundTrip())
	alone := r.blocks == nil && !r.handover // only the peer that is asked gets its blocks, and by the second tree they would miss a wave
	if p.first && (p.gathers || alone) && cost < hedge*2/3 && p.link.RoundTrip() < hedge/3 {
		cost = 0
	}
	cost += time.Duration(p.refused) * 2 * time.Minute
	if c.late(p, least) {
		cost += time.Hour
	} else if !r.drain && c.zoneLate(p, least) {
		cost += 30 * time.Minute
	}
	if r.drain && c.behind(p) && !c.late(p, least) {
		return time.Hour - min(c.links.Now()-p.usedAt, time.Minute)
	}
	if pool := uint64(len(r.ids)); r.drain && pool > 0 {
		cost += time.Minute / 2 * time.Duration(pool-min(pool, max(p.taken, p.vouched))) / time.Duration(pool)
	}
	if r.handover && p.link.Hello().Process != r.process {
		cost += time.Minute
	}
	if p.keeper == r.handover {
		cost += least
	}
	return cost
}

// What a node is worth as a spare. A neighbour in a tree is near, and in sync. One that has lately failed is the last resort.
const (
	failed = iota
	stranger
	member
	neighbour
)

func (c *Copies) worth(rank int, members roster.Set) int {
	n := &c.links.Roster().Nodes[rank]
	switch {
	case c.links.Now() < c.failedAt[n.Name]+links.ShunFor:
		return failed
	case !members.Has(rank) || c.links.Shuns(n):
		return stranger
	case slices.ContainsFunc(c.links.All(), func(l *links.Link) bool { return l.Open() && l.Purpose() == wire.Tree && l.Peer().Name == n.Name }):
		return neighbour
	}
	return member
}

// dialSpare dials a random one of the best nodes that suit, if that is worth at least so much.
func (c *Copies) dialSpare(r *Request, least int) {
	nodes, members := c.links.Roster().Nodes, c.host.Members()
	var choice *identity.Node
	for _, rank := range c.links.Rand.Perm(len(nodes)) {
		if n := &nodes[rank]; c.suits(n, r) && !c.linked(n) {
			if worth := c.worth(rank, members); worth >= least {
				choice, least = n, worth+1
			}
		}
	}
	if choice == nil {
		return
	}
	// A dial that has yet to open is left alone, for its name may be slow to look up. So is one that holds pending claims, or spans a zone.
	spares := slices.DeleteFunc(slices.Clone(c.peers), func(p *peer) bool { return p.keeper || p.spans || !p.link.Open() || p.vouched > 0 })
	if len(spares) >= maxSpares {
		c.links.Drop(spares[0].link, "it has confirmed nothing")
	}
	c.dialledAt = c.links.Now()
	c.dial(choice)
}
