package node

import (
	"fmt"
	"path/filepath"
)

// takeZone has the node announce the zone in its settings. It refuses to run without one in a lab that requires them.
func (n *node) takeZone() error {
	if n.settings.Zone == "" && n.registry.View().ZonesRequired() {
		return fmt.Errorf(`the lab requires zones, and this node has none: add a line such as zone = "east" to %s`, filepath.Join(n.dir, SettingsFile))
	}
	n.key.Zone = n.settings.Zone
	return nil
}
