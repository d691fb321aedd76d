package artifacts

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"io"
	"io/fs"
	"os"
)

// A folder is never made here: a share that is not mounted must not pass for an empty one.
type folder string

// Put returns once the file is flushed. Several nodes may write one at the same time.
func (f folder) Put(_ context.Context, hash Hash, data []byte) error {
	root, err := os.OpenRoot(string(f))
	if err != nil {
		return err
	}
	defer func() { _ = root.Close() }()
	temporary := ".part-" + rand.Text()
	file, err := root.OpenFile(temporary, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = root.Rename(temporary, hex.EncodeToString(hash[:]))
	}
	if err != nil {
		_ = root.Remove(temporary)
		return err
	}
	dir, err := root.Open(".")
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// Get follows no link out of the folder, or whoever can write there could have a node give out its keys.
func (f folder) Get(_ context.Context, hash Hash) (io.ReadCloser, error) {
	root, err := os.OpenRoot(string(f))
	if err != nil {
		return nil, err
	}
	defer func() { _ = root.Close() }()
	name := hex.EncodeToString(hash[:])
	if info, err := root.Lstat(name); errors.Is(err, fs.ErrNotExist) || err == nil && !info.Mode().IsRegular() {
		return nil, ErrMissing
	}
	return root.Open(name)
}
