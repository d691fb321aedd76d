//go:build linux

package lab

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"strings"
	"syscall"
	"testing"

	"tallowreach.example/echomem/test/lengthy"
)

// binaryVariable names a built program to test, in place of the tree's.
const binaryVariable = "ECHOMEM_TEST_BINARY"

// buildsVariable names the folder that holds the built programs. Isolated tests inherit it, and .ci/run sets one for a whole lane.
const buildsVariable = "ECHOMEM_TEST_BUILDS"

// Main runs a package's tests and then removes the programs that they built, unless their folder was given.
func Main(m *testing.M) {
	if os.Getenv(buildsVariable) == "" {
		dir, err := os.MkdirTemp("", "echomem-build-")
		if err = cmp.Or(err, os.Setenv(buildsVariable, dir)); err != nil {
			panic(err)
		}
		defer func() { _ = os.RemoveAll(dir) }()
	}
	debug.SetGCPercent(300) // or collecting takes a third of a check's time
	m.Run()
}

// Binary builds the product, once.
func Binary(t testing.TB) string {
	t.Helper()
	if path := os.Getenv(binaryVariable); path != "" {
		return path
	}
	return built(t, nil)
}

// Edit replaces the one place where Old stands in File, which is relative to
// the module unless it is absolute. Without Old, New is the whole of a new file.
type Edit struct{ File, Old, New string }

// EditedBinary builds the product with edits that only the compiler sees. That makes the test a lengthy one.
func EditedBinary(t testing.TB, edits ...Edit) string {
	t.Helper()
	lengthy.Test(t)
	return built(t, edits)
}

// CheckEdits fails the test if an edit no longer matches the source. It builds nothing.
func CheckEdits(t testing.TB, edits ...Edit) {
	t.Helper()
	if _, err := writeOverlay(t.TempDir(), edits); err != nil {
		t.Fatal(err)
	}
}

// built compiles each list of edits once for all tests and their processes. A dozen builds of one
// edited runtime at once would starve the labs that are running.
func built(t testing.TB, edits []Edit) string {
	t.Helper()
	dir := filepath.Join(os.Getenv(buildsVariable), fmt.Sprintf("%.8x", sha256.Sum256(fmt.Appendf(nil, "%q", edits))))
	err := buildOnce(dir, func(path string) error {
		overlay, err := writeOverlay(dir, edits)
		if err != nil {
			return err
		}
		return build(path, overlay)
	})
	if err != nil {
		t.Fatal(err)
	}
	return filepath.Join(dir, "echomem")
}

// buildOnce has compile make dir's program, unless that is there. Other processes wait meanwhile.
func buildOnce(dir string, compile func(path string) error) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer func() { _ = lock.Close() }()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return err
	}
	path := filepath.Join(dir, "echomem")
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	return compile(path)
}

func writeOverlay(dir string, edits []Edit) (string, error) {
	root, err := moduleRoot()
	if err != nil {
		return "", err
	}
	replace := map[string]string{}
	for i, edit := range edits {
		file := edit.File
		if !filepath.IsAbs(file) {
			file = filepath.Join(root, file)
		}
		current := file
		if edited, ok := replace[file]; ok {
			current = edited
		}
		edited, err := edit.apply(current)
		if err != nil {
			return "", err
		}
		replace[file] = filepath.Join(dir, fmt.Sprint(i, ".go"))
		if err := os.WriteFile(replace[file], []byte(edited), 0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	path := filepath.Join(dir, "overlay.json")
	return path, os.WriteFile(path, overlay, 0o600)
}

// apply returns the edited text of the file at path.
func (e Edit) apply(path string) (string, error) {
	if e.Old == "" {
		return e.New, nil
	}
	source, err := os.ReadFile(path)
	if n := strings.Count(string(source), e.Old); err == nil && n != 1 {
		err = fmt.Errorf("%s has %q %d times, not once", e.File, e.Old, n)
	}
	return strings.Replace(string(source), e.Old, e.New, 1), err
}

func build(path, overlay string) error {
	root, err := moduleRoot()
	if err != nil {
		return err
	}
	// `go test` reuses a passed result unless a file that the test itself looked
	// at has changed, and these tests import none of the product.
	err = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Name() == ".git" && entry.IsDir() {
			return filepath.SkipDir
		}
		if err == nil {
			_, err = os.Lstat(path)
		}
		return err
	})
	if err != nil {
		return err
	}
	cmd := exec.Command("go", "build", "-buildvcs=false", "-o", path, "-overlay", overlay, "./cmd/echomem")
	cmd.Dir = root
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("go build: %w\n%s", err, out)
	}
	return nil
}

func moduleRoot() (string, error) {
	file, err := goEnv("GOMOD")
	return filepath.Dir(file), err
}

func goEnv(name string) (string, error) {
	out, err := exec.Command("go", "env", name).Output()
	return strings.TrimSpace(string(out)), err
}
