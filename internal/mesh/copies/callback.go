package copies

import (
	"slices"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/wire"
)

// askToCallBack follows a failed dial, which a firewall may have stopped. It reports whether the node had dialled a link to ask on.
func (c *Copies) askToCallBack(n *identity.Node) bool {
	for _, l := range slices.Backward(c.links.All()) {
		if l.Open() && !l.Dialled() && l.Peer().Name == n.Name {
			c.links.Send(l, &wire.CallBack{Copy: true}, nil)
			return true
		}
	}
	return false
}

// calledBack puts a link that a peer has opened for this node in the place of the dial that failed.
func (c *Copies) calledBack(l *links.Link) {
	switch name := l.Peer().Name; {
	case c.reclaim.called[name]:
		delete(c.reclaim.called, name)
		c.reclaim.links = append(c.reclaim.links, l)
	case c.reaches(l.Peer()):
		c.links.Drop(l, "there is such a link already")
	default:
		for _, p := range c.peers {
			if p.link.Peer().Name == name {
				c.links.Drop(p.link, "the peer has called back")
			}
		}
		c.add(l)
	}
}

// reaches reports whether this node has an open link on which to ask n for copies.
func (c *Copies) reaches(n *identity.Node) bool {
	return slices.ContainsFunc(c.peers, func(p *peer) bool { return p.link.Open() && p.link.Peer().Name == n.Name })
}
