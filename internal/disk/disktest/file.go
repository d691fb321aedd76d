package disktest

import (
	"io"
	"io/fs"
	"slices"
	"sync/atomic"
	"syscall"
)

// file is an open handle.
type file struct {
	fs     *FS
	node   *node
	path   string
	closed atomic.Bool
}

func (f *file) before(kind OpKind, offset int64) error {
	if f.closed.Load() {
		return pathError(kind, f.path, fs.ErrClosed)
	}
	if offset < 0 {
		return pathError(kind, f.path, syscall.EINVAL)
	}
	return f.fs.before(Op{kind, f.path})
}

func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	if err := f.before(Read, offset); err != nil {
		return 0, err
	}
	f.fs.mu.RLock()
	defer f.fs.mu.RUnlock()
	n := copy(p, f.node.data[min(offset, int64(len(f.node.data))):])
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	if err := f.before(Write, offset); err != nil {
		return 0, err
	}
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	fits := int(min(int64(len(p)), max(f.longest()-offset, 0)))
	if fits > 0 {
		f.edit(edit{offset, slices.Clone(p[:fits])})
	}
	if fits < len(p) {
		return fits, pathError(Write, f.path, syscall.ENOSPC)
	}
	return fits, nil
}

func (f *file) Truncate(size int64) error {
	if err := f.before(Truncate, size); err != nil {
		return err
	}
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	if size > f.longest() {
		return pathError(Truncate, f.path, syscall.ENOSPC)
	}
	f.edit(edit{offset: size})
	return nil
}

// longest returns the length that the file can reach within the capacity.
func (f *file) longest() int64 {
	return int64(len(f.node.data)) + max(f.fs.capacity-f.fs.used, 0)
}

func (f *file) edit(e edit) {
	before := len(f.node.data)
	f.node.edit(e)
	if !f.node.unlinked {
		f.fs.used += int64(len(f.node.data) - before)
	}
}

func (f *file) Sync() error {
	err := f.before(Sync, 0)
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	if err != nil {
		f.node.forgetWrites()
		return err
	}
	f.node.sync()
	return nil
}

func (f *file) Size() (int64, error) {
	f.fs.mu.RLock()
	defer f.fs.mu.RUnlock()
	return int64(len(f.node.data)), nil
}

func (f *file) Close() error {
	if f.closed.Swap(true) {
		return pathError("close", f.path, fs.ErrClosed)
	}
	return nil
}
