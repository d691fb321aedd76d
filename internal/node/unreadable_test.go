//go:build linux

package node_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tallowreach.example/echomem/internal/node"
)

func TestAFileThatNoPeerCanReplaceStopsTheNodeWithItsRemedy(t *testing.T) {
	const givesEIO = "/proc/self/mem" // nothing is mapped at its start
	for name, remedy := range map[string]string{node.KeyFile: "enrol node NAME --replace", node.SettingsFile: "another node's"} {
		t.Run(name, func(t *testing.T) {
			lab := newLab(t, 1)
			dir := lab.NodeDir(lab.Nodes[0])
			if err := os.Remove(filepath.Join(dir, name)); err != nil {
				t.Fatal(err)
			} else if err := os.Symlink(givesEIO, filepath.Join(dir, name)); err != nil {
				t.Fatal(err)
			}
			if err := node.Run(t.Context(), node.Options{Dir: dir}); err == nil || !strings.Contains(err.Error(), remedy) {
				t.Errorf("with %s unreadable, the node gave %v", name, err)
			}
		})
	}
}
