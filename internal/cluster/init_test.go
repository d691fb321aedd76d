package cluster

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/node"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestInitDealsNodesToHostsAndKeepsAPIsOnLoopback(t *testing.T) {
	dir := t.TempDir()
	made := must(Init(dir, Plan{Nodes: 3, AgentsPerNode: 2, Hosts: []string{"127.0.0.2", "::1"}, Port: 9000}))
	lab := must(Load(dir))
	if !reflect.DeepEqual(lab, made) {
		t.Errorf("loaded %+v, made %+v", lab, made)
	}
	for i, want := range []string{
		"n0000 nodes/n0000 http://127.0.0.1:9000 127.0.0.2:9001 n0000-a1",
		"n0001 nodes/n0001 http://127.0.0.1:9002 [::1]:9003 n0001-a1",
		"n0002 nodes/n0002 http://127.0.0.1:9004 127.0.0.2:9005 n0002-a1",
	} {
		n := lab.Nodes[i]
		if got := strings.Join([]string{n.Name, n.Dir, n.API, n.Peer, n.Agents[1].Name}, " "); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
		registry := must(identity.Open(disk.OS, filepath.Join(lab.NodeDir(n), node.RecordsDir)))
		keyring := identity.OpenKeyring(filepath.Join(lab.NodeDir(n), node.AgentsDir), registry, n.Name)
		if len(registry.View().Roster()) != 3 || must(keyring.Lookup(n.Agents[1].Token)).Name() != n.Agents[1].Name {
			t.Errorf("%s lacks the roster or its agent", n.Name)
		}
	}
	if got := lab.OnHost("127.0.0.2"); len(got) != 2 {
		t.Errorf("%d nodes on the first host, want 2", len(got))
	}
}

func TestInitKeepsSecretsPrivateAndOutOfOthersFolders(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "lab")
	lab := must(Init(dir, Plan{Nodes: 2}))
	authority := must(os.ReadFile(filepath.Join(dir, AuthorityFile)))
	_, seed, _ := bytes.Cut(authority, []byte(`"seed"`))
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if mode := must(entry.Info()).Mode(); mode.Perm()&0o077 != 0 {
			t.Errorf("%s has mode %v", path, mode)
		}
		if strings.HasPrefix(path, lab.NodeDir(lab.Nodes[0])) && !entry.IsDir() {
			if content := must(os.ReadFile(path)); bytes.Contains(content, seed[:40]) || bytes.Contains(content, []byte(lab.Nodes[1].Agents[0].Token)) {
				t.Errorf("%s holds another's secret", path)
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestInitNeverOverwritesKeys(t *testing.T) {
	dir := t.TempDir()
	lab := must(Init(dir, Plan{Nodes: 2}))
	keyPath := filepath.Join(lab.NodeDir(lab.Nodes[1]), node.KeyFile)
	key := must(os.ReadFile(keyPath))
	for _, found := range []string{ManifestFile, AuthorityFile, lab.Nodes[0].Dir, lab.Nodes[1].Dir} {
		if _, err := Init(dir, Plan{Nodes: 2}); err == nil || !strings.Contains(err.Error(), found+" exists already") {
			t.Fatalf("with %s there, got %v", found, err)
		}
		if !bytes.Equal(must(os.ReadFile(keyPath)), key) {
			t.Fatal("a node's key changed")
		}
		if err := os.RemoveAll(filepath.Join(dir, found)); err != nil {
			t.Fatal(err)
		}
	}
}

func TestImpossiblePlansAreRefusedByCause(t *testing.T) {
	for cause, plan := range map[string]Plan{
		"at least one node":      {Nodes: 0},
		"do not fit":             {Nodes: 3, Port: 65532},
		"at most 100000 agents":  {Nodes: 2, AgentsPerNode: 1 << 62},
		"of one machine":         {Nodes: 1, Hosts: []string{"0.0.0.0"}},
		"must be HOST or HOST:P": {Nodes: 1, Hosts: []string{"rack4:7400"}},
	} {
		if _, err := Init(t.TempDir(), plan); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%+v gave %v, want %q", plan, err, cause)
		}
	}
}
