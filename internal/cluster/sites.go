package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tallowreach.example/echomem/internal/identity"
)

// Nothing shows which machines can be lost together: two sites may be 1 ms apart. So the operator says it whenever a lab
// comes to have several hosts at identity.SitesLevel: as it is made, as it is finalized, or as a node is enrolled.

// Sites is what a command has been told about where a lab's hosts are.
type Sites bool

// The values of Sites.
const (
	// ByZones leaves it to the nodes' zones.
	ByZones Sites = false
	// OneSite is the operator's word that the hosts are all in one site, with which the lab may be lost.
	OneSite Sites = true
)

// A site is the host and the zone of one permanent node.
type site struct{ host, zone string }

// layout holds a lab's permanent nodes by name.
type layout map[string]site

func layoutOf(view *identity.View) layout {
	nodes := layout{}
	for _, n := range view.Permanent() {
		nodes[n.Name] = site{identity.MachineOf(n.Address, n.Host), n.Zone}
	}
	return nodes
}

func (l layout) hosts() int {
	hosts := map[string]bool{}
	for _, s := range l {
		hosts[s.host] = true
	}
	return len(hosts)
}

// zones lists the zones, and the nodes that have none. Both are sorted.
func (l layout) zones() (zones, unplaced []string) {
	for _, name := range slices.Sorted(maps.Keys(l)) {
		if zone := l[name].zone; zone == "" {
			unplaced = append(unplaced, name)
		} else if !slices.Contains(zones, zone) {
			zones = append(zones, zone)
		}
	}
	slices.Sort(zones)
	return zones, unplaced
}

// settle returns the record of the operator's word, if that is new. It refuses a layout that leaves the lab's sites
// unsaid, and remedy then tells how to give zones.
func (s Sites) settle(authority *identity.Authority, view *identity.View, nodes layout, remedy string) ([][]byte, error) {
	zones, unplaced := nodes.zones()
	switch {
	case s == OneSite && view.ZonesRequired():
		return nil, errors.New("the lab requires zones, so leave out --one-site")
	case s == OneSite && len(zones) > 1:
		return nil, fmt.Errorf("the nodes are in the zones %s, so leave out --one-site", strings.Join(zones, ", "))
	case s == OneSite && len(zones) == 1 && len(unplaced) > 0 && view.Level() >= identity.NoZoneLevel && !view.DeclaredZone(zones[0]):
		record, err := authority.DeclareOneSite(zones[0])
		return [][]byte{record}, err
	case s == OneSite && !view.OneSite():
		record, err := authority.DeclareOneSite("")
		return [][]byte{record}, err
	case s == OneSite, view.ZonesRequired():
		return nil, nil
	case view.OneSite() && len(zones) == 0: // a zone, as in `enrol node --zone west`, puts that word in doubt
		return nil, nil
	case nodes.hosts() > 1 && len(unplaced) > 0:
		return nil, fmt.Errorf("a lab on %d hosts must say which of them can be lost together, and these nodes have no zone: %s.\n"+
			"If they are in several sites, %s. A 201 then waits for a copy in another site.\n"+
			"If they are all in one, add --one-site. A 201 then outlasts a host, but not its site", nodes.hosts(), firstFew(unplaced, ", "), remedy)
	}
	return nil, nil
}

// foundSites has a new lab require zones, or be one site, as its founders and the operator say.
func foundSites(authority *identity.Authority, registry *identity.Registry, sites Sites) error {
	nodes := layoutOf(registry.View())
	zones, unplaced := nodes.zones()
	if len(zones) > 0 && len(unplaced) > 0 {
		return fmt.Errorf("some nodes have a zone, and these have none: %s", strings.Join(unplaced, ", "))
	}
	records, err := sites.settle(authority, registry.View(), nodes, "give --zones, or put zone=NAME on each member's line")
	if err != nil {
		return err
	}
	if len(zones) > 1 {
		record, err := authority.RequireZones()
		if err != nil {
			return err
		}
		records = append(records, record)
	}
	_, err = registry.Add(records...)
	return err
}

// requireZonesAtSitesLevel has a lab in several zones require them, if it has yet to reach identity.SitesLevel.
func (a *Admin) requireZonesAtSitesLevel(ctx context.Context, view *identity.View, anyway bool) error {
	if view.Level() >= identity.SitesLevel || view.ZonesRequired() || checkZonesReady(view) != nil {
		return nil
	}
	if _, err := a.RequireZones(ctx, anyway); err != nil {
		return fmt.Errorf("first run `echomem zones require`, which failed here: %w", err)
	}
	return nil
}

// enrolSites returns what a lab must have said of its sites before it takes new nodes, and what is left to do once they run.
func (a *Admin) enrolSites(view *identity.View, bundles []bundle, sites Sites) (records [][]byte, warning string, err error) {
	if view.Level() < identity.SitesLevel { // Finalize will ask
		return nil, "", nil
	}
	hostAt := map[string]string{} // a node's host setting, by the machine in its address
	for _, n := range view.Permanent() {
		hostAt[identity.NormalHost(Node{Peer: n.Address}.Host())] = n.Host
	}
	nodes := layoutOf(view)
	for _, b := range bundles {
		if machine := identity.NormalHost(Node{Peer: b.Peer}.Host()); !b.Ephemeral {
			nodes[b.Name] = site{identity.MachineOf(b.Peer, cmp.Or(hostAt[machine], machine)), b.Zone}
		}
	}
	if zones, _ := nodes.zones(); len(zones) > 1 && !view.ZonesRequired() {
		warning = "once the new nodes run, a 201 waits for a copy in another zone; run `echomem zones require` then, so that no change to a node's settings can end that"
	}
	records, err = sites.settle(a.authority, view, nodes, "give a new node --zone, and set zone in a running one's settings.toml and restart it")
	return records, warning, err
}

// firstFew joins the first names of a list that may be long.
func firstFew(names []string, separator string) string {
	const most = 10
	if len(names) > most {
		names = append(names[:most:most], "others")
	}
	return strings.Join(names, separator)
}
