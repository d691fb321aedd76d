//go:build linux

package cluster_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tallowreach.example/echomem/client"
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
