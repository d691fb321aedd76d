package node_test

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tallowreach.example/echomem/internal/node"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// filled returns the folder of a stopped node that holds a claim.
func filled(t *testing.T) (dir string) {
	lab := newLab(t, 1)
	dir = lab.NodeDir(lab.Nodes[0])
	defer run(t, node.Options{Dir: dir})()
	_, err := lab.Nodes[0].Client(0).Publish(t.Context(), observation("x"))
	must(t, err)
	return dir
}

func contents(t *testing.T, dir string) map[string][]byte {
	all := map[string][]byte{}
	must(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		all[path] = nil
		if err == nil && !entry.IsDir() {
			all[path], err = os.ReadFile(path)
		}
		return err
	}))
	return all
}

func TestVerifyFindsALossEachTimeAndChangesNothing(t *testing.T) {
	remove := func(names ...string) func(string) error {
		return func(dir string) (err error) {
			for _, name := range names {
				err = errors.Join(err, os.RemoveAll(filepath.Join(dir, name)))
			}
			return err
		}
	}
	for name, lose := range map[string]func(dir string) error{
		"half of the log":                      func(dir string) error { return os.Truncate(filepath.Join(dir, "data/log/00000001.log"), 60) },
		"the log and the index":                remove("data/log", "data/index", "lock"),
		"the same, with no manifest beside it": remove("data/log", "data/index", "manifest"),
		"the store":                            remove("data"),
		"an agent's key":                       func(dir string) error { return os.WriteFile(filepath.Join(dir, "agents/a.key"), []byte("x"), 0o600) },
	} {
		t.Run(name, func(t *testing.T) {
			dir := filled(t)
			must(t, lose(dir))
			before := contents(t, dir)
			if report, err := node.Verify(t.Context(), dir, nil, nil); err == nil && len(report.Problems) == 0 {
				t.Errorf("verify calls it sound: %+v", report)
			}
			if !maps.EqualFunc(before, contents(t, dir), bytes.Equal) {
				t.Error("verify changed the folder")
			}
		})
	}
}

func TestAFolderStaysTakenWithoutItsLockFile(t *testing.T) {
	lab := newLab(t, 1)
	dir := lab.NodeDir(lab.Nodes[0])
	run(t, node.Options{Dir: dir})
	_, err := lab.Nodes[0].Client(0).Publish(t.Context(), observation("x"))
	must(t, errors.Join(err, os.Remove(filepath.Join(dir, "lock"))))
	if _, err := node.Verify(t.Context(), dir, nil, nil); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Errorf("verify gave %v", err)
	}
}
