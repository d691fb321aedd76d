package node

import (
	"os"
	"path/filepath"

	"tallowreach.example/echomem/internal/disk"
)

// UnstartedFile returns the file by which a trial lab lets one founder begin without `echomem found`: for lab/nodes/n0000,
// lab/unstarted/n0000. It lies outside the bundle, and the first start removes it, so no copy of the bundle begins the lab again.
func UnstartedFile(bundle, name string) string {
	return filepath.Join(bundle, "..", "..", "unstarted", name)
}

func (f *folder) unstarted() bool {
	_, err := os.Lstat(UnstartedFile(f.bundle, f.key.Name()))
	return err == nil
}

// markStarted durably removes that file. Call it once the manifest has the start.
func (f *folder) markStarted() error {
	path := UnstartedFile(f.bundle, f.key.Name())
	if !f.unstarted() {
		return nil
	}
	if err := os.Remove(path); err != nil {
		return err
	}
	return disk.OS.SyncDir(filepath.Dir(path))
}
