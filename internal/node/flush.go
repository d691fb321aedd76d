package node

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// flush makes durable all that the node needs in order to start, since its folder may have just been copied into place.
// The store flushes its own.
func (f *folder) flush() error {
	var errs []error
	for _, name := range []string{SettingsFile, KeyFile, OperatorTokenFile, AgentsDir, RecordsDir, f.settings.TLSCert, f.settings.TLSKey} {
		if name != "" {
			errs = append(errs, flushTree(within(f.bundle, name)))
		}
	}
	dir, err := filepath.Abs(f.dir)
	for below := ""; err == nil && dir != below; below, dir = dir, filepath.Dir(dir) {
		errs = append(errs, flushOne(dir))
	}
	return errors.Join(errs...)
}

func flushTree(path string) error {
	entries, err := os.ReadDir(path) // a file has none
	errs := []error{unlessHarmless(err)}
	for _, entry := range entries {
		errs = append(errs, flushOne(filepath.Join(path, entry.Name())))
	}
	return errors.Join(append(errs, flushOne(path), flushOne(filepath.Dir(path)))...)
}

// flushOne flushes a file or a folder. It passes over what the node may not read, and what lies where nothing can be flushed.
func flushOne(path string) error {
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err == nil {
		err = errors.Join(file.Sync(), file.Close())
	}
	return unlessHarmless(err)
}

func unlessHarmless(err error) error {
	for _, harmless := range []error{fs.ErrNotExist, syscall.ENOTDIR, fs.ErrPermission, errors.ErrUnsupported, syscall.EINVAL, syscall.EROFS, syscall.ENOSPC} {
		if errors.Is(err, harmless) {
			return nil
		}
	}
	return err
}
