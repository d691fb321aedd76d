package identity

import (
	"fmt"
	"net"
	"slices"
)

// CheckZone says why name cannot name a zone. The empty name stands for none.
func CheckZone(name string) error {
	if name == "" {
		return nil
	}
	if err := CheckName(name); err != nil {
		return fmt.Errorf("zone: %w", err)
	}
	return nil
}

// RequireZones returns a record after which, for good, only a copy in another zone is a second copy.
func (a *Authority) RequireZones() ([]byte, error) { return a.issue(statement{Kind: zonesRequired}) }

// ZonesRequired reports whether the lab has that record.
func (v *View) ZonesRequired() bool { return v.zonesRequired }

// SitesLevel is the feature level from which a lab on several hosts has zones, or the authority's word that it is one site.
const SitesLevel = 5

// NoZoneLevel is the feature level from which the nodes that have no zone are taken to be in one, unless the lab is known
// to be one site.
const NoZoneLevel = 6

// DeclareOneSite returns a record that says that any two hosts may hold the copies of a 201. RequireZones overrides it.
// A zone, which needs NoZoneLevel, says that the nodes with that one and those with none are in the same site.
func (a *Authority) DeclareOneSite(zone string) ([]byte, error) {
	return a.issue(statement{Kind: oneSite, Zone: zone})
}

// AllInDeclaredZone reports whether the roster has one zone, and such a record names it.
func (v *View) AllInDeclaredZone() bool {
	if len(v.oneSiteZones) == 0 {
		return false
	}
	zones, _ := v.Zones()
	return len(zones) == 1 && v.DeclaredZone(zones[0])
}

// DeclaredZone reports whether such a record names a zone.
func (v *View) DeclaredZone(zone string) bool { return slices.Contains(v.oneSiteZones, zone) }

// OneSite reports whether the lab has that record.
func (v *View) OneSite() bool { return v.oneSite }

// SitesUnsaid reports whether a lab on several machines has reached SitesLevel with neither zones nor that record.
func (v *View) SitesUnsaid() bool {
	if v.Level() < SitesLevel || v.oneSite || v.zonesRequired {
		return false
	}
	unplaced := func(n Node) bool { return n.Zone == "" }
	elsewhere := func(n Node) bool {
		return MachineOf(n.Address, n.Host) != MachineOf(v.permanent[0].Address, v.permanent[0].Host)
	}
	return slices.ContainsFunc(v.permanent, unplaced) && slices.ContainsFunc(v.permanent, elsewhere)
}

// MachineOf names the machine of a node with an address and a host. All loopback addresses are one machine.
func MachineOf(address, host string) string {
	if name, _, _ := net.SplitHostPort(address); net.ParseIP(NormalHost(name)).IsLoopback() {
		return "127.0.0.1"
	}
	return host
}

// Zones lists the roster's zones, and its permanent nodes that have none. Both are sorted.
func (v *View) Zones() (zones, unplaced []string) {
	for _, n := range v.permanent {
		if n.Zone == "" {
			unplaced = append(unplaced, n.Name)
		} else {
			zones = append(zones, n.Zone)
		}
	}
	slices.Sort(zones)
	slices.Sort(unplaced)
	return slices.Compact(zones), unplaced
}

// MayEnter reports whether a node may announce a zone with no handover first. Where zones are required, the other copy of
// a claim on its disk may be in any zone that has a node, and both would then be lost together.
func (v *View) MayEnter(n Node, zone string) bool {
	occupies := func(o Node) bool { return o.Name != n.Name && o.Zone == zone }
	return !v.zonesRequired || n.Ephemeral || n.Address == "" || n.Zone == zone || !slices.ContainsFunc(v.permanent, occupies)
}

// Enter has the node's later announcements name a zone.
func (r *Registry) Enter(self *NodeKey, zone string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	self.Zone = zone
}
