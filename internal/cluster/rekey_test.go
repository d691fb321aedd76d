//go:build linux

package cluster_test

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/node"
)

func TestAWipedNodeWaitsForPeersThatAreBeingRekeyed(t *testing.T) {
	r := startLab(t, 3)
	wiped := r.Nodes[0]
	r.observe(r.Nodes[1].Client(0))
	r.stop(r.Nodes[1:]...)
	second, third := r.enrol(wiped, "n0001", true, "n0001-a0"), r.enrol(wiped, "n0002", true, "n0002-a0")
	r.stop(wiped)
	if err := os.RemoveAll(filepath.Join(r.NodeDir(wiped), node.DataDir)); err != nil {
		t.Fatal(err)
	}

	r.start(wiped)
	if status := must(wiped.Client(1).Status(t.Context())); status.State != client.CatchingUp || !strings.Contains(status.Reason, "still lacks") {
		t.Fatalf("alone and empty, it is %s: %s", status.State, status.Reason)
	}
	if err := os.Rename(filepath.Join(r.NodeDir(r.Nodes[1]), node.DataDir), filepath.Join(r.NodeDir(second), node.DataDir)); err != nil {
		t.Fatal(err)
	}
	r.start(second, third)
	r.waitReady(wiped)
	if got := r.count(wiped); got != 1 {
		t.Errorf("count %d, want 1", got)
	}
}

func TestRekeyingKeepsANodesSettings(t *testing.T) {
	r := startLab(t, 2)
	via, old := r.Nodes[0], r.Nodes[1]
	host := func() string { return must(via.Client(1).Roster(t.Context())).Nodes[1].Host }
	path := filepath.Join(r.NodeDir(old), node.SettingsFile)
	settings := string(must(os.ReadFile(path))) + "host = 'machine-1'\ncompress = true # the disk is small\n"
	r.stop(old)
	if err := os.WriteFile(path, []byte(settings), 0o600); err != nil {
		t.Fatal(err)
	}
	r.start(old)
	becomes(t, "machine-1", host)
	rekey := func() cluster.Node {
		member := must(cluster.NewMember(old.Name, old.Peer, []string{"n0001-a0"}))
		bundle := must(r.admin(via).EnrolNodes(t.Context(), []cluster.Member{member}, t.TempDir(), true, cluster.ByZones)).Nodes[0]
		r.stop(old)
		if got := host(); got != "machine-1" {
			t.Errorf("until its new key runs, the node is on %q", got)
		}
		return bundle
	}
	install := func(bundle cluster.Node) string {
		if err := os.RemoveAll(filepath.Join(r.NodeDir(old), node.RecordsDir, "bundled")); err != nil { // founders share it by a hard link
			t.Fatal(err)
		}
		must(exec.Command("cp", "-a", bundle.Dir+"/.", r.NodeDir(old)).Output())
		old.Agents = bundle.Agents
		r.start(old)
		r.waitReady(old)
		if files := must(filepath.Glob(filepath.Join(r.NodeDir(old), "*.toml"))); len(files) != 1 {
			t.Errorf("the running node has the settings %v", files)
		}
		return string(must(os.ReadFile(path)))
	}

	if got := install(rekey()); got != settings {
		t.Errorf("with the bundle copied over its folder, its settings are:\n%s", got)
	}
	bundle := rekey()
	if err := os.RemoveAll(r.NodeDir(old)); err != nil {
		t.Fatal(err)
	}
	if got := install(bundle); !strings.Contains(got, "host = 'machine-1'") {
		t.Errorf("with the bundle in place of its folder, its settings are:\n%s", got)
	}
}

// The records take several calls, and some of them end the token that makes those calls.
func TestALargeRekeyingOutlivesItsCallersToken(t *testing.T) {
	for name, first := range map[string]string{"its node": "n0000 127.0.0.1:2 n0000-a0", "its agent": "other 127.0.0.1:2 n0000-a1"} {
		t.Run(name, func(t *testing.T) {
			r := startLab(t, 3)
			list := first + "\nlarge 127.0.0.1:4"
			for i := range 1000 {
				list += fmt.Sprint(" a", i)
			}
			members := must(cluster.ParseMembers(strings.NewReader(list + "\nn0001 127.0.0.1:6 n0001-a0\n")))
			if _, err := r.admin(r.Nodes[0]).EnrolNodes(t.Context(), members, t.TempDir(), true, cluster.ByZones); err != nil {
				t.Fatal(err)
			}
			for _, n := range r.Nodes[:2] {
				becomes(t, http.StatusUnauthorized, func() int { return r.statusCode(n.Client(1)) })
			}
		})
	}
}
