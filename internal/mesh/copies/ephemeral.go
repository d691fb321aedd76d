package copies

import (
	"slices"
	"time"

	"tallowreach.example/echomem/internal/identity"
)

// An ephemeral node's own disk is no copy, so each of its requests needs two permanent holders that cannot be lost together.
//
// Invariant: it acknowledges nothing until a permanent node that has joined the lab has flushed it. So whoever covers the
// permanent nodes holds every acknowledged claim.

// Safety is how well a claim is kept, once this node has flushed it too.
type Safety uint8

const (
	// Unkept is on no permanent node's disk, as far as is known.
	Unkept Safety = iota
	// OneDisk is on one.
	OneDisk
	// Safe is on two that cannot be lost together, or on the lab's only one.
	Safe
)

// Safety returns that of the request's i-th claim or, if it has none, of this node's records.
func (r *Request) Safety(i int) Safety {
	switch {
	case i < len(r.Held) && r.Held[i], r.confirmed:
		return Safe
	case r.first != nil && r.first[i] == nil:
		return Unkept
	}
	return OneDisk
}

// adds reports whether a copy on n would get a request's i-th claim further.
func (p *placement) adds(n *identity.Node, r *Request, i int) bool {
	if r.first[i] == nil {
		return !n.Joining // other nodes may not have heard of it
	}
	return p.apart(r.first[i], n)
}

// addsAny is adds for all that a request still needs.
func (p *placement) addsAny(n *identity.Node, r *Request) bool {
	if len(r.ids) == 0 {
		return p.adds(n, r, 0)
	}
	return slices.ContainsFunc(r.open, func(i int) bool { return p.adds(n, r, i) })
}

// credit notes that n has flushed a request's i-th claim, and reports whether that makes it Safe.
func (p *placement) credit(n *identity.Node, r *Request, i int) bool {
	switch {
	case r.first == nil:
		return true
	case !p.adds(n, r, i):
		return false
	case r.first[i] != nil:
		return true
	}
	r.first[i] = n
	r.firsts++
	return p.single
}

// awaited reports whether a peer that could get a request further has it, and is not late.
func (c *Copies) awaited(r *Request) bool {
	return slices.ContainsFunc(c.peers, func(p *peer) bool { return p.has(r) && c.serves(p, r) && !c.late(p, hedge) })
}

// partner returns the best peer to ask beside p, so that both copies take one round trip. It is nil if there is none.
func (c *Copies) partner(p *peer, r *Request, least time.Duration) (best *peer) {
	for _, o := range c.peers {
		if !c.serves(o, r) || !c.placement().apart(p.link.Peer(), o.link.Peer()) {
			continue
		}
		if best == nil || c.cost(o, r, least) < c.cost(best, r, least) {
			best = o
		}
	}
	return best
}

// sign is when a node in a zone was last known to be running.
type sign struct {
	zone string
	at   time.Duration
}

// signs has the latest of each of the two zones that were heard from last.
type signs [2]sign

// note takes one, and returns the latest moment since which two zones have been heard from.
func (s *signs) note(next sign) time.Duration {
	switch {
	case next.zone == s[0].zone:
		s[0].at = max(s[0].at, next.at)
	case next.at > s[0].at:
		*s = signs{next, s[0]}
	case next.at > s[1].at:
		s[1] = next
	}
	return s[1].at
}
