package store

import (
	"errors"
	"io/fs"
	"path/filepath"

	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/disk"
)

// LevelOf returns the feature level that a release must know to open the store in dir. It is 0 for a store that is new,
// or from before there were levels. The level is kept in the gate of the pool's log, whose version is one more.
func LevelOf(fsys disk.FS, dir string) (int, error) {
	version, err := blocklog.ReadGate(fsys, filepath.Join(dir, pendingDir))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	return max(0, int(version)-1), err
}

// SetLevel durably marks the store in dir, which need not exist yet, as being of a feature level.
func SetLevel(fsys disk.FS, dir string, level int) error {
	return blocklog.WriteGate(fsys, filepath.Join(dir, pendingDir), uint32(level+1))
}
