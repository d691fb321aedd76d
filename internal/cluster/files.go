package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"tallowreach.example/echomem/internal/disk"
)

func writeFile(path string, content []byte) error {
	return writeFiles(filepath.Dir(path), map[string][]byte{filepath.Base(path): content})
}

// writeFiles durably writes files that only their owner can read.
func writeFiles(dir string, files map[string][]byte) error {
	if err := disk.OS.MkdirAll(dir); err != nil {
		return err
	}
	for name, content := range files {
		if err := disk.WriteAtomic(disk.OS, filepath.Join(dir, name), content); err != nil {
			return err
		}
	}
	return nil
}

// linkOrWrite makes path a hard link to shared or, where the file system has none, a copy.
func linkOrWrite(shared, path string, content []byte) error {
	if path == shared {
		return nil
	}
	if err := disk.OS.MkdirAll(filepath.Dir(path)); err != nil {
		return err
	}
	if os.Link(shared, path) != nil {
		return disk.WriteAtomic(disk.OS, path, content)
	}
	return disk.OS.SyncDir(filepath.Dir(path))
}

// checkAbsent guards keys against being overwritten.
func checkAbsent(path string) error {
	_, err := os.Lstat(path)
	if err == nil {
		return fmt.Errorf("%s exists already, and may hold keys; choose another place, or move it away", path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
