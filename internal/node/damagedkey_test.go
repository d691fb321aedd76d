package node_test

import (
	"bytes"
	"encoding/base64"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/node"
)

func TestAKeyWithADamagedEnrolmentStopsTheNodeWithItsRemedy(t *testing.T) {
	lab := newLab(t, 1)
	dir := lab.NodeDir(lab.Nodes[0])
	path := filepath.Join(dir, node.KeyFile)
	key, err := identity.ReadNodeKey(path)
	if err != nil {
		t.Fatal(err)
	}
	inFile := func(record []byte) []byte { return base64.StdEncoding.AppendEncode(nil, record) }
	damaged := bytes.Clone(key.Record())
	damaged[bytes.Index(damaged, []byte(key.Name()))] ^= 1
	if err := os.WriteFile(path, bytes.Replace(key.File(), inFile(key.Record()), inFile(damaged), 1), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := node.Run(t.Context(), node.Options{Dir: dir}); err == nil || !strings.Contains(err.Error(), "enrol node NAME --replace") || !strings.Contains(err.Error(), "cluster init --authority") {
		t.Errorf("the node gave %v", err)
	} else if !strings.Contains(err.Error(), "all of it but "+node.SettingsFile) {
		t.Errorf("the remedy would overwrite the settings: %v", err)
	}
}

func TestANodeThatStopsOnItsKeyKeepsItsBundlesRecordsFirst(t *testing.T) {
	lab := newLab(t, 1)
	dir := lab.NodeDir(lab.Nodes[0])
	bundled := filepath.Join(dir, node.RecordsDir, identity.BundledFile)
	first, err := os.ReadFile(bundled)
	if err != nil {
		t.Fatal(err)
	}
	for _, emptied := range []string{filepath.Join(dir, node.KeyFile), bundled} {
		if err := os.Truncate(emptied, 0); err != nil {
			t.Fatal(err)
		}
		stopped := node.Run(t.Context(), node.Options{Dir: dir})
		if kept, err := os.ReadFile(filepath.Join(dir, node.RecordsDir, "kept")); !bytes.Equal(kept, first) {
			t.Errorf("it kept %d bytes of %d: %v; it said: %v", len(kept), len(first), err, stopped)
		}
	}
}
