package artifacts

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"syscall"
)

// A folder is never made here: a share that is not mounted must not pass for an empty one.
type folder string

// piece is how much is flushed at once, so that a slow share is seen to move.
const piece = 1 << 20

// write returns once the file is flushed. Several nodes may write one at the same time, since each replaces it whole.
func (f folder) write(_ context.Context, name string, data []byte, moved func()) error {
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
	_ = letWritersRead(root, file) // some shares have no modes
	if err = errors.Join(writeFlushed(file, data, moved), file.Close()); err == nil {
		err = root.Rename(temporary, name)
	}
	if err != nil {
		_ = root.Remove(temporary)
		return err
	}
	dir, err := root.Open(".")
	if err != nil {
		return err
	}
	return errors.Join(unlessUnsupported(dir.Sync()), dir.Close())
}

// letWritersRead adds to what the umask left. Other nodes may be other users, and are among those who may write to the folder.
func letWritersRead(root *os.Root, file *os.File) error {
	dir, err := root.Stat(".")
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err != nil {
		return err
	}
	switch writers := dir.Mode() & 0o022; {
	case writers == 0:
		return nil
	case writers == 0o020 && groupOf(info) == groupOf(dir):
		return file.Chmod(info.Mode() | 0o040)
	default:
		return file.Chmod(info.Mode() | 0o044)
	}
}

func groupOf(info fs.FileInfo) uint32 { return info.Sys().(*syscall.Stat_t).Gid }

func writeFlushed(file *os.File, data []byte, moved func()) error {
	for part := range slices.Chunk(data, piece) {
		if _, err := file.Write(part); err != nil {
			return err
		} else if err := file.Sync(); err != nil {
			return err
		}
		moved()
	}
	return nil
}

// unlessUnsupported drops the error of a share that has no flush for folders.
func unlessUnsupported(err error) error {
	if errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}

// mayReplace lets a node replace a file that another has left unreadable.
func (folder) mayReplace(unread error) bool { return errors.Is(unread, fs.ErrPermission) }

// open follows no link out of the folder, or whoever can write there could have a node give out its keys.
func (f folder) open(_ context.Context, name string) (io.ReadCloser, error) {
	root, err := os.OpenRoot(string(f))
	if err != nil {
		return nil, err
	}
	defer func() { _ = root.Close() }()
	if info, err := root.Lstat(name); errors.Is(err, fs.ErrNotExist) || err == nil && !info.Mode().IsRegular() {
		return nil, ErrMissing
	}
	return root.Open(name)
}
