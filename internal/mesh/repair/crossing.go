package repair

import (
	"time"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/links"
)

// The two sides of a split may share one link, across which every node would fetch the same backlog. So nodes whose pulls
// are starved stand back one by one, the last rank first, until the rest are not. They then pull from their own side, which
// serves what it has so far. The first of a side goes on pulling across.

// A node stands back until its side has brought nothing for sideSilence, and for longestStand at most. It may be the
// only one that can reach the other side.
const sideSilence, longestStand = 8 * time.Second, time.Minute

// place counts the nodes of this one's side that come before and after it.
type place struct{ earlier, later int }

// stand is a time in which this node begins pulls only from its own side.
type stand struct {
	// sideAt is the moment by which the sides are told apart.
	began, sideAt time.Duration
	// keeps is the pull of a node that is the first of its side. Its stand ends with that.
	keeps *pull
}

// wasBeside reports whether a peer was on this node's side at a moment, or has been since.
func (r *Repair) wasBeside(peer *identity.Node, at time.Duration) bool {
	return at <= max(r.host.Watermark(peer), r.host.CoveredAt(peer))+links.MaxSilence
}

// crosses reports whether a pull is from the other side, and is large, expensive or slow enough to crowd a link.
func (r *Repair) crosses(s *session) bool {
	p := s.pull
	return (p.turn != unasked || p.isExpensive() || s.link.Slow()) && !r.wasBeside(s.link.Peer(), p.began)
}

func (r *Repair) placeAt(at time.Duration) (p place) {
	all := r.links.Roster()
	for rank := range all.Nodes {
		switch {
		case !r.wasBeside(&all.Nodes[rank], at):
		case rank < all.Rank:
			p.earlier++
		case rank > all.Rank:
			p.later++
		}
	}
	return p
}

// standBack leaves a starved pull to the earlier nodes of this side, if it has waited as long as its place calls for.
func (r *Repair) standBack(s *session) {
	p := s.pull
	if !p.placed {
		p.place, p.placed = r.placeAt(p.began), true
	}
	if p.stood || p.place == (place{}) || !r.isStarved(p) {
		return
	}
	r.seek()
	if p.earlier > 0 && !p.ahead && !r.standsBack() {
		r.search.changes++
	}
	p.stood, r.stand = true, stand{began: r.links.Now(), sideAt: p.began}
	if p.earlier > 0 {
		r.links.Drop(s.link, "others of this side are pulling the same claims across")
	} else {
		r.stand.keeps = p
	}
}

func (r *Repair) standsBack() bool { return r.stand.began != 0 }

// keepStanding ends the stand, or else goes on looking for the backlog on this side.
func (r *Repair) keepStanding() {
	now, kept := r.links.Now(), r.stand.keeps
	if now > max(r.stand.began, r.backlogAt)+sideSilence || now > r.stand.began+longestStand ||
		kept != nil && r.find(func(s *session) bool { return s.pull == kept }) == nil {
		r.stand = stand{}
	} else {
		r.seek()
	}
}

// leavesToOthers reports whether a peer is not to be pulled from, because this node stands back. The first of a side
// may look while enough is left to be worth a change of peer, for the slow link may be that peer's alone.
func (r *Repair) leavesToOthers(peer *identity.Node) bool {
	if kept := r.stand.keeps; kept != nil && kept.amountsToMuch(kept.asked-kept.found) {
		return false
	}
	return r.standsBack() && !r.wasBeside(peer, r.stand.sideAt)
}
