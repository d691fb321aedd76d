package peers

import (
	"slices"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/roster"
)

// Placement says, for one roster, which two disks may be lost together.
type Placement struct {
	roster *roster.Roster
	// manyHosts is set if the permanent nodes are on more than one host.
	manyHosts bool
	// Alone is set if no other node's disk counts, and this one's does. Single is set if the lab's only permanent disk is enough.
	Alone, Single bool
	// zones has those of the other nodes that have joined. Required is the lab's word that no copy in the same zone will do.
	zones    map[string]bool
	Required bool
	// noneIsOne is set if the nodes with no zone count as a zone. unsaid is set if they may then be all, and yet in several sites.
	noneIsOne, unsaid bool
	// anyJoined is set if some node that has joined could hold a second copy.
	anyJoined bool
}

func placementOf(r *roster.Roster) Placement {
	p := Placement{roster: r, zones: map[string]bool{}, Required: r.View.ZonesRequired()}
	p.noneIsOne = !p.Required && r.View.Level() >= identity.NoZoneLevel && !r.View.AllInDeclaredZone()
	p.unsaid = p.noneIsOne && r.View.SitesUnsaid()
	permanent, host := r.View.Permanent(), r.Self.Host
	if r.Self.Ephemeral && len(permanent) > 0 {
		host = permanent[0].Host
	}
	p.Alone, p.Single = !r.Self.Ephemeral, len(permanent) == 1 && !p.Required
	for i := range permanent {
		n := &permanent[i]
		self := n.Enrolment == r.Self.Enrolment
		p.manyHosts, p.Alone = p.manyHosts || n.Host != host, p.Alone && self
		if p.isZone(n.Zone) && !n.Joining && !self {
			p.zones[n.Zone] = true
		}
	}
	p.anyJoined = p.AnyJoinedBeside(&r.Self)
	return p
}

// Placement returns that of the present roster.
func (s *Set) Placement() *Placement {
	if r := s.links.Roster(); s.placed.roster != r {
		s.placed = placementOf(r)
	}
	return &s.placed
}

func (p *Placement) isZone(name string) bool { return name != "" || p.noneIsOne }

// zoned reports whether a copy on o needs its second in another zone. It does as soon as the lab has one, required or not.
func (p *Placement) zoned(o *identity.Node) bool {
	switch {
	case p.Required || p.unsaid:
		return true
	case o.Ephemeral:
		return len(p.zones) > 1
	}
	return p.isZone(o.Zone) && (len(p.zones) > 1 || len(p.zones) == 1 && !p.zones[o.Zone])
}

// SameZone reports whether their zones make a copy on n no second to one on o. A node with no zone may be in any.
func (p *Placement) SameZone(o, n *identity.Node) bool {
	if o.Ephemeral || n.Ephemeral {
		return false
	}
	return p.zoned(o) && o.Zone == n.Zone || p.Required && (o.Zone == "" || n.Zone == "")
}

// SameHost is SameZone for hosts. Where the whole lab is on one, any other node will do.
func (p *Placement) SameHost(o, n *identity.Node) bool {
	return o.Name == n.Name || p.manyHosts && o.Host == n.Host && !o.Ephemeral
}

// Apart reports whether a copy on n is a second to one on o.
func (p *Placement) Apart(o, n *identity.Node) bool { return !p.SameHost(o, n) && !p.SameZone(o, n) }

// Narrows reports whether some node, whose copy was a second to this one's on an earlier roster, is now in the same zone or on the same host.
func (p *Placement) Narrows(earlier *roster.Roster) bool {
	before := placementOf(earlier)
	for rank, now := range p.roster.OrderOf(before.roster.Keys) {
		if now < 0 || int(now) == p.roster.Rank {
			continue
		}
		other, was := &p.roster.Nodes[now], &before.roster.Nodes[rank]
		if p.SameZone(&p.roster.Self, other) && !before.SameZone(&before.roster.Self, was) {
			return true
		}
		wasElsewhere := before.Counts(was) && was.Host != before.roster.Self.Host
		if wasElsewhere && p.SameHost(&p.roster.Self, other) {
			return true
		}
	}
	return false
}

// Counts reports whether a copy on n could be worth having, whatever this node's zone.
func (p *Placement) Counts(n *identity.Node) bool {
	return !n.Retired && !n.Ephemeral && n.Address != "" && !p.SameHost(&p.roster.Self, n) && (!p.Required || n.Zone != "")
}

// Suits reports whether a copy on n is a second to this node's.
func (s *Set) Suits(n *identity.Node) bool { return s.Placement().suits(n) }

func (p *Placement) suits(n *identity.Node) bool {
	return p.Counts(n) && !p.SameZone(&p.roster.Self, n)
}

// Confirms reports whether a 201 may rest on a copy on n. The lab may not have heard of a node that is joining, and would not
// wait for it once this disk is lost. So such a one will do only where no other could.
func (p *Placement) Confirms(n *identity.Node) bool {
	return p.suits(n) && (!n.Joining || !p.anyJoined)
}

// AnyJoinedBeside reports whether some node that has joined could hold a second copy to one on o.
func (p *Placement) AnyJoinedBeside(o *identity.Node) bool {
	return slices.ContainsFunc(p.roster.View.Permanent(), func(n identity.Node) bool { return !n.Joining && p.Counts(&n) && p.Apart(o, &n) })
}
