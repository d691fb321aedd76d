package peers

import (
	"slices"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/wire"
)

// AskToCallBack follows a failed dial, which a firewall may have stopped. It reports whether the node had dialled a link to ask on.
func (s *Set) AskToCallBack(n *identity.Node) bool {
	for _, l := range slices.Backward(s.links.All()) {
		if l.Open() && !l.Dialled() && l.Peer().Name == n.Name {
			s.links.Send(l, &wire.CallBack{Copy: true}, nil)
			return true
		}
	}
	return false
}

// CalledBack puts a link that a peer has opened for this node in the place of the dial that failed.
func (s *Set) CalledBack(l *links.Link) {
	if s.reaches(l.Peer()) {
		s.links.Drop(l, "there is such a link already")
		return
	}
	for _, p := range s.peers {
		if p.Link.Peer().Name == l.Peer().Name {
			s.links.Drop(p.Link, "the peer has called back")
		}
	}
	s.add(l)
}

// reaches reports whether this node has an open link on which to ask n for copies.
func (s *Set) reaches(n *identity.Node) bool {
	return slices.ContainsFunc(s.peers, func(p *Peer) bool { return p.Link.Open() && p.Link.Peer().Name == n.Name })
}
