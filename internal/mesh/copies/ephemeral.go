package copies

import (
	"slices"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/copies/peers"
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

// gains reports whether a copy on n would get a request's i-th claim further.
func (r *Request) gains(n *identity.Node, i int) bool {
	if r.first[i] == nil {
		return !n.Joining // other nodes may not have heard of it
	}
	apart := r.placement().Apart(r.first[i], n)
	return apart && (!n.Joining || !r.placement().AnyJoinedBeside(r.first[i]))
}

// gainsAny is gains for all that a request still needs.
func (r *Request) gainsAny(n *identity.Node) bool {
	if len(r.IDs) == 0 {
		return r.gains(n, 0)
	}
	return slices.ContainsFunc(r.Open, func(i int) bool { return r.gains(n, i) })
}

// credit notes that n has flushed a request's i-th claim, and reports whether that makes it Safe.
func (r *Request) credit(n *identity.Node, i int) bool {
	switch {
	case r.first == nil:
		return true
	case !r.gains(n, i):
		return false
	case r.first[i] != nil:
		return true
	}
	r.first[i] = n
	r.firsts++
	return r.placement().Single
}

// awaited reports whether a peer that could get a request further has it, and is not late.
func (r *Request) awaited() bool {
	return slices.ContainsFunc(r.copies.peers.All(), func(p *peers.Peer) bool { return p.Has(r) && r.Serves(p) && !r.copies.peers.Late(p, peers.Hedge) })
}

// partner returns the best peer to ask beside p, so that both copies take one round trip. It is nil if there is none.
func (r *Request) partner(p *peers.Peer) (best *peers.Peer) {
	for _, o := range r.copies.peers.All() {
		if !r.Serves(o) || !r.placement().Apart(p.Link.Peer(), o.Link.Peer()) {
			continue
		}
		if best == nil || r.Cost(o) < r.Cost(best) {
			best = o
		}
	}
	return best
}
