package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/identity"
)

// A node may keep its folder apart from its bundle. It then only reads the bundle, for its settings, keys and first records.

// setApart makes data the node's folder, unless that is empty or the bundle itself.
func (f *folder) setApart(data string, writing bool) (err error) {
	if data == "" {
		return nil
	}
	bundle, _ := os.Stat(f.bundle)
	if other, _ := os.Stat(data); os.SameFile(bundle, other) {
		return nil
	}
	if _, err := os.Stat(filepath.Join(f.bundle, DataDir)); err == nil || filepath.Clean(data) == filepath.Join(f.bundle, DataDir) {
		return fmt.Errorf("%s is where this node keeps its store without --data; leave the flag out, "+
			"or give this whole folder as --data and a bundle that has not run as --dir", filepath.Join(f.bundle, DataDir))
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if f.bundle, err = filepath.Abs(f.bundle); err == nil && writing {
		err = os.MkdirAll(data, 0o700)
	}
	f.dir = data
	return err
}

// openRecords opens the folder's records, with any that only the bundle has.
func (f *folder) openRecords(fsys disk.FS) (*identity.Registry, error) {
	dir := filepath.Join(f.dir, RecordsDir)
	if fsys == disk.OS {
		if err := identity.SettleBundle(fsys, dir); err != nil {
			return nil, err
		}
	}
	if f.bundle == f.dir || fsys != disk.OS {
		return identity.Open(fsys, dir)
	}
	bundled, err := identity.Open(disk.ReadOnly, filepath.Join(f.bundle, RecordsDir))
	if err != nil {
		return nil, err
	}
	if _, err := os.Stat(filepath.Join(dir, identity.BundledFile)); errors.Is(err, fs.ErrNotExist) {
		if err := f.install(bundled); err != nil {
			return nil, err
		}
	}
	registry, err := identity.Open(fsys, dir)
	if err != nil {
		return nil, err
	} else if registry.Lab() != bundled.Lab() {
		return nil, fmt.Errorf("%s belongs to another lab than %s", f.dir, f.bundle)
	}
	if _, err = registry.Add(bundled.View().Records()...); err != nil && !disk.IsFull(err) {
		return nil, err
	}
	return registry, nil
}

// install gives a new folder what it would have as a copy of the bundle. The records come last, and mark it as done.
func (f *folder) install(bundled *identity.Registry) error {
	records, err := bundled.Bundled()
	if err := errors.Join(err, os.MkdirAll(filepath.Join(f.dir, RecordsDir), 0o700)); err != nil {
		return err
	}
	return disk.WriteAtomic(disk.OS, filepath.Join(f.dir, RecordsDir, identity.BundledFile), records)
}
