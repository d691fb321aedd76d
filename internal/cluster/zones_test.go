package cluster_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/node"
)

func TestFoundersWithZonesMakeALabThatRequiresThem(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	if _, err := cluster.Init(dir, cluster.Plan{Nodes: 6, Hosts: []string{"h0", "h1", "h2"}, Zones: []string{"east", "west"}}); err != nil {
		t.Fatal(err)
	}
	folder := filepath.Join(dir, cluster.NodesDir, "n0004")
	registry, err := identity.Open(disk.ReadOnly, filepath.Join(folder, node.RecordsDir))
	if err != nil {
		t.Fatal(err)
	}
	var zones []string
	for _, n := range registry.View().Nodes() {
		zones = append(zones, n.Zone)
	}
	if !slices.Equal(zones, []string{"east", "west", "east", "east", "west", "east"}) || !registry.View().ZonesRequired() {
		t.Errorf("the zones are %v, and required is %v", zones, registry.View().ZonesRequired())
	}
	if settings, _ := os.ReadFile(filepath.Join(folder, node.SettingsFile)); !strings.Contains(string(settings), "zone = 'west'") {
		t.Errorf("the settings are:\n%s", settings)
	}
}

func TestZonesInAListOfMembers(t *testing.T) {
	t.Parallel()
	for list, refusal := range map[string]string{
		"a h1 zone=east x\nb h2 y zone=west": "",
		"a h1 zone=east x\nb h2 y":           "these have none: b",
		"a h1 zone=East x":                   "line 1: zone:",
		"a h1 zone=east":                     "at least one agent",
		"a h1 zone=east zone=west x":         `"zone=west"`,
	} {
		members, err := cluster.ParseMembers(strings.NewReader(list))
		if err == nil {
			_, err = cluster.Found(t.TempDir(), members, identity.NewAuthority(), cluster.ByZones)
		}
		if (err == nil) != (refusal == "") || err != nil && !strings.Contains(err.Error(), refusal) {
			t.Errorf("%q: %v", list, err)
		}
	}
}
