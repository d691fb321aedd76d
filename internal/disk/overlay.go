package disk

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
)

// Overlay shows a file system with changes that never reach it. What is written goes to files with no name in the
// system's temporary folder, so it is gone however the process ends. Nothing is durable.
type Overlay struct {
	base    FS
	settled atomic.Bool

	mu sync.Mutex
	// names holds each path that has been opened, made or removed. A nil file stands for one that is removed.
	names   map[string]*overlaid
	folders map[string]bool
}

// NewOverlay returns an Overlay that only ever lists, opens and reads the base. Close it after its files.
func NewOverlay(base FS) *Overlay {
	return &Overlay{base: base, names: map[string]*overlaid{}, folders: map[string]bool{}}
}

// OpenFile implements FS.
func (o *Overlay) OpenFile(path string, create bool) (File, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	f, err := o.find(path)
	if create && errors.Is(err, fs.ErrNotExist) {
		f, err = &overlaid{users: 1}, nil
		o.names[filepath.Clean(path)] = f
	}
	if err != nil {
		return nil, err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.users++
	return f, nil
}

func (o *Overlay) find(path string) (*overlaid, error) {
	path = filepath.Clean(path)
	if f, known := o.names[path]; f != nil {
		return f, nil
	} else if known {
		return nil, &fs.PathError{Op: "open", Path: path, Err: syscall.ENOENT}
	}
	base, err := o.base.OpenFile(path, false)
	if err != nil {
		return nil, err
	}
	size, err := base.Size()
	if err != nil {
		return nil, errors.Join(err, base.Close())
	}
	o.names[path] = &overlaid{settled: &o.settled, base: base, split: size, size: size, users: 1}
	return o.names[path], nil
}

// rebind gives a path another file, or none.
func (o *Overlay) rebind(path string, f *overlaid) error {
	path = filepath.Clean(path)
	old := o.names[path]
	o.names[path] = f
	if old == nil {
		return nil
	}
	return old.Close()
}

// Remove implements FS.
func (o *Overlay) Remove(path string) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	delete(o.folders, filepath.Clean(path))
	return o.rebind(path, nil)
}

// Rename implements FS.
func (o *Overlay) Rename(oldPath, newPath string) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	f, err := o.find(oldPath)
	if err != nil {
		return err
	}
	o.names[filepath.Clean(oldPath)] = nil
	return o.rebind(newPath, f)
}

// List implements FS.
func (o *Overlay) List(dir string) ([]string, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	dir = filepath.Clean(dir)
	if o.names[dir] != nil {
		return nil, &fs.PathError{Op: "list", Path: dir, Err: syscall.ENOTDIR}
	}
	names, err := o.base.List(dir)
	if err != nil && (!o.folders[dir] || !errors.Is(err, fs.ErrNotExist)) {
		return nil, err
	}
	shown := map[string]bool{}
	for _, name := range names {
		shown[name] = true
	}
	for path, f := range o.names {
		if filepath.Dir(path) == dir {
			shown[filepath.Base(path)] = f != nil
		}
	}
	for path := range o.folders {
		if filepath.Dir(path) == dir {
			shown[filepath.Base(path)] = true
		}
	}
	maps.DeleteFunc(shown, func(_ string, there bool) bool { return !there })
	return slices.Sorted(maps.Keys(shown)), nil
}

// MkdirAll implements FS.
func (o *Overlay) MkdirAll(dir string) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	for dir = filepath.Clean(dir); dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		o.folders[dir] = true
	}
	return nil
}

// SyncDir implements FS.
func (*Overlay) SyncDir(string) error { return nil }

// Free implements FS.
func (*Overlay) Free(string) (uint64, error) { return OS.Free(os.TempDir()) }

// Close discards the changes.
func (o *Overlay) Close() (err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for path := range o.names {
		err = errors.Join(err, o.rebind(path, nil))
	}
	return err
}

// overlaid is a file of an Overlay. Its bytes below split are the base's, and the rest are in scratch, at their own offsets.
type overlaid struct {
	settled     *atomic.Bool
	mu          sync.RWMutex
	base        File     // nil if the file is new
	scratch     *os.File // nil until it is written
	split, size int64
	users       int // its handles, and its name
}

func (f *overlaid) ReadAt(p []byte, offset int64) (n int, err error) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if offset < f.split {
		n, err = f.base.ReadAt(p[:min(int64(len(p)), f.split-offset)], offset)
	}
	if err != nil || n == len(p) {
		return n, err
	} else if f.scratch == nil {
		return n, io.EOF
	}
	more, err := f.scratch.ReadAt(p[n:], offset+int64(n))
	return n + more, err
}

// Settle promises that no sound byte of the base will be written over from now on, so its files can be mapped.
func (o *Overlay) Settle() { o.settled.Store(true) }

// Map maps a file that has not been changed, once its overlay is settled.
func (f *overlaid) Map(size int64) ([]byte, error) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if mapper, ok := f.base.(Mapper); ok && f.split == f.size && f.settled.Load() {
		return mapper.Map(size)
	}
	return nil, errors.ErrUnsupported
}

// takeOver moves the bytes from an offset on to scratch.
func (f *overlaid) takeOver(offset int64) (err error) {
	if f.scratch == nil {
		if f.scratch, err = os.CreateTemp("", "echomem-"); err != nil {
			return err
		} else if err := os.Remove(f.scratch.Name()); err != nil {
			return err
		}
	}
	if offset < f.split {
		if _, err = io.Copy(io.NewOffsetWriter(f.scratch, offset), io.NewSectionReader(f.base, offset, f.split-offset)); err == nil {
			f.split = offset
		}
	}
	return err
}

func (f *overlaid) WriteAt(p []byte, offset int64) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := f.takeOver(offset); err != nil {
		return 0, err
	}
	n, err := f.scratch.WriteAt(p, offset)
	f.size = max(f.size, offset+int64(n))
	return n, err
}

func (f *overlaid) Truncate(size int64) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.split, f.size = min(f.split, size), size
	if err := f.takeOver(size); err != nil {
		return err
	}
	return f.scratch.Truncate(size)
}

func (f *overlaid) Size() (int64, error) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.size, nil
}

func (*overlaid) Sync() error { return nil }

func (f *overlaid) Close() (err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.users--
	if f.users != 0 {
		return nil
	}
	if f.base != nil {
		err = f.base.Close()
	}
	if f.scratch != nil {
		err = errors.Join(err, f.scratch.Close())
	}
	return err
}
