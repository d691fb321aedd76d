// Package migrate alone knows the files in which releases up to 0.3.0 kept what is now in the manifest.
//
// It reads them at a start, and removes them once the manifest is saved and the gate keeps those releases out.
package migrate

import (
	"errors"
	"io/fs"
	"path/filepath"
	"sync"

	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/disk"
)

// manifestLevel is the first feature level that no release without a manifest knows.
const manifestLevel = 3

// The files in a node's folder.
const (
	receiptFile     = "flushed"
	correctionsFile = "corrections"
	stateFile       = "mesh.state" // and in the store's
)

// The files in a store's folder.
const (
	leftOutFile   = "left-out"
	upgradingFile = "upgrading"
	droppedFile   = "log/dropped"
	gateDir       = "pending"
)

// Folder is a node's folder as earlier releases see it. It is the manifest.Former of one open manifest at a time, and is safe for concurrent use.
type Folder struct {
	fs           disk.FS
	dir, dataDir string

	mu sync.Mutex
	// saved is set while the manifest has all that the old files say.
	saved bool
}

// New returns the Folder of a node in dir, whose store is in dataDir. Neither need exist yet.
func New(fsys disk.FS, dir, dataDir string) *Folder {
	return &Folder{fs: fsys, dir: dir, dataDir: dataDir}
}

func (f *Folder) outer(name string) string { return filepath.Join(f.dir, name) }
func (f *Folder) inner(name string) string { return filepath.Join(f.dataDir, name) }

// Level returns the feature level that a release must know to open the store. It is 0 for a store that is new, or from before
// there were levels. It is kept in the gate of the pool's log, whose version is one more, since every release looks there first.
func (f *Folder) Level() (int, error) {
	version, err := blocklog.ReadGate(f.fs, f.inner(gateDir))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	return max(0, int(version)-1), err
}

// SetLevel durably marks the store as being of a feature level.
//
// Invariant: the old files go only once the gate is shut and the manifest has been saved.
func (f *Folder) SetLevel(level int) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := blocklog.WriteGate(f.fs, f.inner(gateDir), uint32(level+1)); err != nil {
		return err
	}
	if f.saved && level >= manifestLevel {
		f.remove()
	}
	return nil
}

// Saved implements manifest.Former.
func (f *Folder) Saved() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.saved {
		return
	}
	f.saved = true
	if level, _ := f.Level(); level >= manifestLevel {
		f.remove()
	}
}

// remove deletes the old files. What it cannot delete says nothing new, and the next start tries again.
func (f *Folder) remove() {
	for _, path := range []string{
		f.outer(receiptFile), f.outer(correctionsFile), f.outer(stateFile), f.inner(stateFile), f.inner(leftOutFile), f.inner(upgradingFile),
	} {
		f.discard(path)
		f.discard(path + ".tmp")
	}
}

func (f *Folder) discard(path string) {
	if files := (reader{fs: f.fs}); files.exists(path) && f.fs.Remove(path) == nil {
		_ = f.fs.SyncDir(filepath.Dir(path))
	}
}
