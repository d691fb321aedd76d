package copies

import (
	"slices"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/roster"
)

// placement says, for one roster, which two disks may be lost together.
type placement struct {
	roster *roster.Roster
	// manyHosts is set if the permanent nodes are on more than one host.
	manyHosts bool
	// alone is set if no other node's disk counts, and this one's does. single is set if the lab's only permanent disk is enough.
	alone, single bool
	// zones has those of the other nodes that have joined. required is the lab's word that no copy in the same zone will do.
	zones    map[string]bool
	required bool
}

func placementOf(r *roster.Roster) placement {
	p := placement{roster: r, zones: map[string]bool{}, required: r.View.ZonesRequired()}
	permanent, host := r.View.Permanent(), r.Self.Host
	if r.Self.Ephemeral && len(permanent) > 0 {
		host = permanent[0].Host
	}
	p.alone, p.single = !r.Self.Ephemeral, len(permanent) == 1 && !p.required
	for i := range permanent {
		n := &permanent[i]
		self := n.Enrolment == r.Self.Enrolment
		p.manyHosts, p.alone = p.manyHosts || n.Host != host, p.alone && self
		if n.Zone != "" && !n.Joining && !self {
			p.zones[n.Zone] = true
		}
	}
	return p
}

func (c *Copies) placement() *placement {
	if r := c.links.Roster(); c.placed.roster != r {
		c.placed = placementOf(r)
	}
	return &c.placed
}

// zoned reports whether a copy on o needs its second in another zone. It does as soon as the lab has one, required or not.
func (p *placement) zoned(o *identity.Node) bool {
	if o.Ephemeral {
		return p.required || len(p.zones) > 1
	}
	return p.required || o.Zone != "" && (len(p.zones) > 1 || len(p.zones) == 1 && !p.zones[o.Zone])
}

// sameZone reports whether their zones make a copy on n no second to one on o. A node with no zone may be in any.
func (p *placement) sameZone(o, n *identity.Node) bool {
	if o.Ephemeral || n.Ephemeral {
		return false
	}
	return p.zoned(o) && o.Zone == n.Zone || p.required && (o.Zone == "" || n.Zone == "")
}

// sameHost is sameZone for hosts. Where the whole lab is on one, any other node will do.
func (p *placement) sameHost(o, n *identity.Node) bool {
	return o.Name == n.Name || p.manyHosts && o.Host == n.Host && !o.Ephemeral
}

// apart reports whether a copy on n is a second to one on o.
func (p *placement) apart(o, n *identity.Node) bool { return !p.sameHost(o, n) && !p.sameZone(o, n) }

// narrows reports whether some node, whose copy was a second to this one's before, is now in the same zone.
func (p *placement) narrows(before placement) bool {
	for rank, now := range p.roster.OrderOf(before.roster.Keys) {
		if now < 0 || int(now) == p.roster.Rank {
			continue
		}
		if p.sameZone(&p.roster.Self, &p.roster.Nodes[now]) && !before.sameZone(&before.roster.Self, &before.roster.Nodes[rank]) {
			return true
		}
	}
	return false
}

// suits reports whether a copy on n is worth having beside this node's, and for a request if one is given.
// A drained node's own copy is about to go, so its holders must be in different zones from each other, but not from it.
func (c *Copies) suits(n *identity.Node, r *Request) bool {
	p := c.placement()
	self := &p.roster.Self
	if n.Retired || n.Ephemeral || n.Address == "" || p.sameHost(self, n) || p.required && n.Zone == "" {
		return false
	}
	if r == nil {
		return !p.sameZone(self, n)
	}
	if r.first != nil {
		return p.addsAny(n, r)
	}
	clashes := func(o identity.Node) bool { return p.sameHost(&o, n) || !r.anyZone && p.sameZone(&o, n) }
	return (r.drain || !p.sameZone(self, n)) && !slices.ContainsFunc(r.excluded, clashes) && !slices.Contains(r.Leaving, n.Name)
}
