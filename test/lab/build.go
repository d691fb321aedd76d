//go:build linux

package lab

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

// binaryVariable names a built program to test, in place of the tree's.
const binaryVariable = "ECHOMEM_TEST_BINARY"

// buildDir holds the program for as long as Main runs.
var buildDir string

// Main runs a package's tests and then removes the program that they built.
func Main(m *testing.M) {
	var err error
	if buildDir, err = os.MkdirTemp("", "echomem-build-"); err != nil {
		panic(err)
	}
	defer func() { _ = os.RemoveAll(buildDir) }()
	m.Run()
}

var product = sync.OnceValues(func() (string, error) {
	if path := os.Getenv(binaryVariable); path != "" {
		return path, nil
	}
	path := filepath.Join(buildDir, "echomem")
	return path, build(path)
})

// Binary builds the product, once.
func Binary(t testing.TB) string {
	t.Helper()
	path, err := product()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// Edit replaces the one place where Old stands in File, which is relative to
// the module unless it is absolute. Without Old, New is the whole of a new file.
type Edit struct{ File, Old, New string }

// EditedBinary builds the product with edits that only the compiler sees.
func EditedBinary(t testing.TB, edits ...Edit) string {
	t.Helper()
	dir := t.TempDir()
	overlay, err := writeOverlay(dir, edits)
	if err == nil {
		err = build(filepath.Join(dir, "echomem"), "-overlay", overlay)
	}
	if err != nil {
		t.Fatal(err)
	}
	return filepath.Join(dir, "echomem")
}

// sharedVariable names the program that SharedBinary built.
const sharedVariable = "ECHOMEM_TEST_SHARED"

// SharedBinary is EditedBinary for a test whose subtests use Isolate: their processes get the same program.
func SharedBinary(t *testing.T, edits ...Edit) string {
	t.Helper()
	if os.Getenv(outsideVariable) == "" {
		t.Setenv(sharedVariable, EditedBinary(t, edits...))
	}
	return os.Getenv(sharedVariable)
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

func build(path string, flags ...string) error {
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
	cmd := exec.Command("go", append(append([]string{"build", "-buildvcs=false", "-o", path}, flags...), "./cmd/echomem")...)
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
