package repair

import (
	"time"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/links"
)

// The two sides of a split may share one link, across which every node would fetch the same backlog. So nodes whose pulls
// are starved stand back one by one, the last rank first, until the rest are not. They then pull from their own side, which
// serves what it has so far. The first of a side never stands back.

// A node stands back until its side has brought nothing for sideSilence, and for longestStand at most. It may be the
// only one that can reach the other side.
const sideSilence, longestStand = 8 * time.Second, time.Minute

// place counts the nodes of this one's side that come before and after it.
type place struct{ earlier, later int }

// stand is a time in which this node pulls only from its own side.
type stand struct {
	// sideAt is the moment by which the sides are told apart.
	began, sideAt time.Duration
}

// wasBeside reports whether a peer was on this node's side at a moment, or has been since.
func (r *Repair) wasBeside(peer *identity.Node, at time.Duration) bool {
	return at <= max(r.host.Watermark(peer), r.host.CoveredAt(peer))+links.MaxSilence
}

// placeFor returns this node's place among those that may be pulling the same backlog across. It is alone if the peer is of its own side.
func (r *Repair) placeFor(s *session) (p place) {
	if r.wasBeside(s.link.Peer(), s.pull.began) {
		return p
	}
	all := r.links.Roster()
	for rank := range all.Nodes {
		switch {
		case !r.wasBeside(&all.Nodes[rank], s.pull.began):
		case rank < all.Rank:
			p.earlier++
		case rank > all.Rank:
			p.later++
		}
	}
	return p
}

// standBack leaves a starved pull to the earlier nodes of this side.
func (r *Repair) standBack(s *session) {
	r.links.Drop(s.link, "others of this side are pulling the same claims across")
	r.stand = stand{began: r.links.Now(), sideAt: s.pull.began}
	r.seek()
	r.search.changes++
}

func (r *Repair) standsBack() bool {
	return r.links.Now() < min(max(r.stand.began, r.backlogAt)+sideSilence, r.stand.began+longestStand)
}

// leavesToOthers reports whether a peer is not to be pulled from, because this node stands back.
func (r *Repair) leavesToOthers(peer *identity.Node) bool {
	return r.standsBack() && !r.wasBeside(peer, r.stand.sideAt)
}
