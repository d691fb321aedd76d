package handover

import (
	"slices"
	"time"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/copies/peers"
)

// suits reports whether n could be the holder. A drained node's own copy is about to go, so its holders must be in
// different zones from each other, but not from it.
func (r *Request) suits(n *identity.Node) bool {
	p := r.peers.Placement()
	clashes := func(o identity.Node) bool { return p.SameHost(&o, n) || !r.anyZone && p.SameZone(&o, n) }
	return p.Counts(n) && (r.drain || r.peers.Suits(n)) && !slices.ContainsFunc(r.excluded, clashes) && !slices.Contains(r.Leaving, n.Name)
}

func (r *Request) possible() bool {
	return slices.ContainsFunc(r.links.Roster().Nodes, func(n identity.Node) bool { return r.suits(&n) })
}

// Serves is that of a peers.Request. A drain hears afresh who is leaving.
func (r *Request) Serves(p *peers.Peer) bool {
	return p.Link.Open() && r.suits(p.Link.Peer()) && (!p.Leaving || r.drain) && (!r.spent() || p.Drain.Full)
}

// allowed is how long a peer may take over an answer.
func (r *Request) allowed() time.Duration {
	if len(r.IDs) > 0 {
		return drainPatience
	}
	return hedge
}

// Cost is that of a peers.Request. After lateness and refusals, it prefers the peer that it has begun with, and then a spare.
// A drain is asked for again and again, so it goes on with whoever has most of the pool. Peers that are behind take turns, last.
func (r *Request) Cost(p *peers.Peer) time.Duration {
	cost := p.Cost(false)
	switch {
	case !r.drain:
		cost += r.peers.Lateness(p, r.allowed())
	case r.peers.Late(p, r.allowed()):
		cost += peers.LateCost
	case p.Drain.Behind(r.links.Now()):
		return peers.LateCost - min(r.links.Now()-p.UsedAt(), time.Minute)
	}
	if pool := uint64(len(r.IDs)); pool > 0 {
		cost += time.Minute / 2 * time.Duration(pool-min(pool, max(p.Drain.Taken, p.Vouched))) / time.Duration(pool)
	}
	if p.Link.Hello().Process != r.process {
		cost += time.Minute
	}
	if p.Keeper {
		cost += r.allowed()
	}
	return cost
}

// Advance is that of a peers.Request.
func (r *Request) Advance() {
	switch {
	case r.stage == listing || !r.links.Due(r.DueAt):
	case r.stage == unlisted:
		r.list()
	default:
		r.put()
	}
}

// put asks the best peer that does not have r yet. It dials a spare if all are late, or the best keeps refusing.
func (r *Request) put() {
	now := r.links.Now()
	r.noteFull()
	best, wait := r.peers.Best(r, hedge)
	prompt := best != nil && r.peers.Prompt(best, r.allowed()) && (!r.drain || !best.Drain.Behind(now))
	// The holder must pull, which the keepers of a whole lab should be spared.
	sparing := prompt && best.Keeper && now < r.Began+hedge
	if !r.spent() && (sparing || !prompt && now >= r.Began+wait) {
		r.peers.DialSpare(r.suits, wait+hedge)
	}
	if best == nil || sparing && slices.ContainsFunc(r.peers.All(), func(p *peers.Peer) bool { return !p.Link.Open() }) {
		r.DueAt = r.links.After(peers.Hedge)
		return
	}
	r.peers.Put(r, best)
	r.asking, r.DueAt = best, r.links.After(best.Patience(r.allowed()))
}

// passOver takes an answer from a node that is leaving, or has been retired since it was asked. A drain ends if no other is left.
func (r *Request) passOver(p *peers.Peer) {
	r.DueAt = 0
	if !r.drain {
		return
	}
	if name := p.Link.Peer().Name; p.Leaving && !slices.Contains(r.Leaving, name) {
		r.Leaving = append(r.Leaving, name)
	}
	r.anyZone = r.anyZone || !r.possible() && !r.peers.Placement().Required
	if !r.possible() {
		r.complete()
	}
}

// noteLog takes a peer's word on whether it has the log of a drain. One that is refilling may take hours over that.
func (r *Request) noteLog(p *peers.Peer) {
	if r.level {
		p.Drain.BehindAt = 0
	} else if p.Drain.BehindAt == 0 {
		p.Drain.BehindAt = r.links.Now()
		if p.Link.Hello().Ready {
			p.Drain.BehindAt += drainPatience
		}
	}
}

// noteFull lists the peers that have no room for the rest of the pool.
func (r *Request) noteFull() {
	r.Full = nil
	for _, p := range r.peers.All() {
		if p.Drain.Full && len(r.Open) > 0 && r.suits(p.Link.Peer()) {
			r.Full = append(r.Full, p.Link.Peer().Name)
		}
	}
}

// spent reports whether to try no more peers. Each keeps what it has taken, so a drain could fill every pool in the lab.
func (r *Request) spent() bool { return len(r.Full) >= peers.MaxSpares }
