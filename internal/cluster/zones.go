package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tallowreach.example/echomem/internal/identity"
)

// RequireZones makes a 201 mean two zones, for good. A lab that requires them already is left as it is.
func (a *Admin) RequireZones(ctx context.Context) (Change, error) {
	registry, err := a.currentRecords(ctx)
	if err != nil {
		return Change{}, err
	}
	view := registry.View()
	if view.ZonesRequired() {
		return a.send(ctx)
	}
	if err := checkZonesReady(view); err != nil {
		return Change{}, fmt.Errorf("zones are not required yet: %w", err)
	}
	record, err := a.authority.RequireZones()
	if err != nil {
		return Change{}, err
	}
	return a.send(ctx, record)
}

// checkZonesReady says why some node could not keep the promise.
func checkZonesReady(view *identity.View) error {
	switch zones, unplaced := view.Zones(); {
	case view.Level() < identity.ZonesLevel:
		return fmt.Errorf("they need feature level %d, and the lab is at %d; see `echomem upgrade status`", identity.ZonesLevel, view.Level())
	case len(unplaced) > 0:
		return fmt.Errorf("these nodes have announced no zone: %s; set zone in the settings.toml of each and restart it, or retire it if it is gone for good",
			strings.Join(unplaced, ", "))
	case len(zones) < 2:
		return errors.New("every node is in the same zone, so no publish could get 201")
	}
	return nil
}

// zoneFor gives a member's zone, which is that of the node before it unless it names one.
func zoneFor(m Member, before identity.Node, lab *identity.View) (string, error) {
	if m.Zone == "" && before.Zone == "" && !m.Ephemeral && lab.ZonesRequired() {
		return "", fmt.Errorf("the lab requires zones, so node %s needs one: give --zone, or zone=NAME on its line", m.Name)
	}
	if m.Zone == "" {
		return before.Zone, nil
	}
	return m.Zone, identity.CheckZone(m.Zone)
}

// foundZones has a new lab require zones, if its founders have any.
func foundZones(authority *identity.Authority, registry *identity.Registry) error {
	zones, unplaced := registry.View().Zones()
	if len(zones) > 0 && len(unplaced) > 0 {
		return fmt.Errorf("some nodes have a zone, and these have none: %s", strings.Join(unplaced, ", "))
	}
	if len(zones) < 2 {
		return nil
	}
	record, err := authority.RequireZones()
	if err == nil {
		_, err = registry.Add(record)
	}
	return err
}

// zonesWithout says what becomes of publishes if taking these nodes off the roster leaves one zone of several.
func zonesWithout(view *identity.View, names []string) string {
	var left []string
	for _, n := range view.Permanent() {
		if !slices.Contains(names, n.Name) && n.Zone != "" && !slices.Contains(left, n.Zone) {
			left = append(left, n.Zone)
		}
	}
	switch before, _ := view.Zones(); {
	case len(left) != 1:
		return ""
	case view.ZonesRequired():
		return fmt.Sprintf("only zone %s is left and the lab requires two, so every publish gets 202 until a node runs in another", left[0])
	case len(before) > 1:
		return fmt.Sprintf("only zone %s is left, so both copies of a 201 are now in it", left[0])
	}
	return ""
}
