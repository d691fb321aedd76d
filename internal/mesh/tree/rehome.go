package tree

import (
	"time"

	"tallowreach.example/echomem/internal/mesh/links"
)

const (
	// rehomeAfter is how long a node stays under a makeshift uplink before it looks for a better one. The wait doubles
	// with every other look, maxBackoff times.
	rehomeAfter = time.Second
	maxBackoff  = 6
	// No node moves for stayAfterJoin once a newcomer has come or got level. The better uplink is likely to be one of
	// those, and they are busy filling each other.
	stayAfterJoin = 10 * time.Second
	// A path is far if its round trip is over farTrip. A node under a far uplink tries farLooks others in each look.
	farTrip  = 5 * time.Millisecond
	farLooks = 4
)

// farther reports whether a's path is far, and b's much shorter.
func farther(a, b *links.Link) bool { return a.RoundTrip() > max(farTrip, 4*b.RoundTrip()) }

// noteCovered takes how many nodes this one covers, by any path.
func (t *Tree) noteCovered(nodes int) {
	gain := (nodes - t.members.Len()) - (t.members.Len() - t.subtree.Len())
	if t.members.Has(0) { // a tie goes to the other tree, whose root may have had reason to leave rank 0
		gain++
	}
	if gain <= 0 {
		t.search.outnumberedAt = 0
	} else if t.search.outnumberedAt == 0 {
		t.search.outnumberedAt = t.links.Now()
	}
}

// isStranded reports whether this node has for long covered more nodes outside its tree than it would leave behind by
// moving there. So it is for the last children of a root that withholds: pulls bring them everything, late, and no audit
// finds a claim missing.
func (t *Tree) isStranded() bool {
	return t.search.outnumberedAt != 0 && t.links.Now() > t.search.outnumberedAt+links.MaxSilence
}

// isBetter reports whether l would make a better uplink than the present one.
//
// Readiness comes first, and then nearness: each node but the lowest at a site ends up under one at that site, so a
// claim crosses to the site once. Last comes the place in the heap, which undoes what failures and a ragged start do.
func (t *Tree) isBetter(l *links.Link) bool {
	up := t.uplink.link
	if t.isStranded() {
		return !t.members.Has(t.roster.RankOf(*l.Peer()))
	}
	if !t.search.uplinkReady || farther(up, l) {
		return true
	}
	return !farther(l, up) && t.isHigher(t.roster.RankOf(*l.Peer()))
}

// isHigher reports whether a rank is this node's parent in the heap, or above its level while the uplink is not.
func (t *Tree) isHigher(rank int) bool {
	ownLevel, _ := heapLevel(t.roster.Rank)
	return rank == heapParent(t.roster.Rank) || rank < ownLevel && t.roster.RankOf(*t.uplink.link.Peer()) >= ownLevel
}

// rehome dials some nodes that may be better than the uplink, and reports whether there were any.
func (t *Tree) rehome() bool {
	s, up := &t.search, t.uplink.link
	far, looks := up.RoundTrip() > farTrip, 1
	if far || t.isStranded() {
		looks = farLooks
	} else if s.uplinkReady && t.roster.RankOf(*up.Peer()) == heapParent(t.roster.Rank) {
		return false
	}
	if len(s.candidates) == 0 {
		s.candidates = t.candidates()
	}
	for ; len(s.candidates) > 0 && len(s.joining) < looks; s.candidates = s.candidates[1:] {
		if rank := s.candidates[0]; !s.uplinkReady || t.members.Has(rank) != t.isStranded() && (looks > 1 || t.isHigher(rank)) {
			t.dial(rank)
		}
	}
	return len(s.joining) > 0
}
