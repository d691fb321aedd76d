package peers

import (
	"slices"
	"time"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/roster"
	"tallowreach.example/echomem/internal/mesh/wire"
)

// What a node is worth as a spare. A neighbour in a tree is near, and in sync. One that has lately failed is the last resort.
const (
	failed = iota
	stranger
	member
	neighbour
)

func (s *Set) worth(rank int, members roster.Set) int {
	n := &s.links.Roster().Nodes[rank]
	switch {
	case s.links.Now() < s.failedAt[n.Name]+links.ShunFor:
		return failed
	case !members.Has(rank) || s.links.Shuns(n):
		return stranger
	case slices.ContainsFunc(s.links.All(), func(l *links.Link) bool { return l.Open() && l.Purpose() == wire.Tree && l.Peer().Name == n.Name }):
		return neighbour
	}
	return member
}

// dialSpare dials a random one of the best nodes that suit, if that is worth at least so much.
func (s *Set) dialSpare(suits func(*identity.Node) bool, least int) {
	nodes, members := s.links.Roster().Nodes, s.host.Members()
	var choice *identity.Node
	for _, rank := range s.links.Rand.Perm(len(nodes)) {
		if n := &nodes[rank]; suits(n) && !s.linked(n) {
			if worth := s.worth(rank, members); worth >= least {
				choice, least = n, worth+1
			}
		}
	}
	if choice == nil {
		return
	}
	// A dial that has yet to open is left alone, for its name may be slow to look up. So is one that holds pending claims, or spans a zone.
	spares := slices.DeleteFunc(slices.Clone(s.peers), func(p *Peer) bool { return p.Keeper || p.spans || !p.Link.Open() || p.Vouched > 0 })
	if len(spares) >= MaxSpares {
		s.links.Drop(spares[0].Link, "it has confirmed nothing")
	}
	s.dialledAt = s.links.Now()
	s.dial(choice)
}

// DialSpare dials any node that suits, unless a spare has been dialled within a time.
func (s *Set) DialSpare(suits func(*identity.Node) bool, within time.Duration) {
	if s.links.Now() >= s.dialledAt+within {
		s.dialSpare(suits, failed)
	}
}
