package index

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallowreach.example/echomem/internal/disk"
)

// pebbleFS runs Pebble on a disk.FS, so that the store's crash tests cover it.
type pebbleFS struct{ disk.FS }

func (p pebbleFS) open(name string, create bool) (vfs.File, error) {
	file, err := p.OpenFile(name, create)
	if err != nil {
		return nil, err
	}
	return &pebbleFile{File: file}, nil
}

func (p pebbleFS) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	if err := p.FS.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err := p.orderMarker(name); err != nil {
		return nil, err
	}
	return p.open(name, true)
}

func (p pebbleFS) Remove(name string) error {
	if err := p.orderMarker(name); err != nil {
		return err
	}
	return p.FS.Remove(name)
}

// orderMarker syncs the folder before a marker file changes. Pebble creates a
// manifest, creates its marker and removes the old marker with no sync between,
// so a crash could keep a later step without an earlier one.
func (p pebbleFS) orderMarker(name string) error {
	if !strings.HasPrefix(filepath.Base(name), "marker.") {
		return nil
	}
	return p.SyncDir(filepath.Dir(name))
}

func (p pebbleFS) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	return p.open(name, false)
}

func (p pebbleFS) OpenReadWrite(name string, _ vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	return p.open(name, true)
}

func (p pebbleFS) OpenDir(name string) (vfs.File, error) {
	return &pebbleFile{File: folder{fs: p.FS, path: name}}, nil
}

// Stat serves files alone. Pebble asks about a folder only to learn whether it
// exists.
func (p pebbleFS) Stat(name string) (vfs.FileInfo, error) {
	if _, err := p.List(name); err == nil {
		return fileInfo{}, nil
	}
	file, err := p.open(name, false)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	return info, errors.Join(err, file.Close())
}

func (p pebbleFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	free, err := p.Free(path)
	return vfs.DiskUsage{AvailBytes: free, TotalBytes: free}, err
}

// ReuseForWrite recycles write-ahead logs, which are off.
func (pebbleFS) ReuseForWrite(string, string, vfs.DiskWriteCategory) (vfs.File, error) {
	return nil, errors.ErrUnsupported
}

// Lock takes no lock: the node holds one on its whole folder.
func (pebbleFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func (p pebbleFS) RemoveAll(name string) error              { return disk.RemoveAll(p.FS, name) }
func (p pebbleFS) MkdirAll(dir string, _ os.FileMode) error { return p.FS.MkdirAll(dir) }
func (pebbleFS) Link(string, string) error                  { return errors.ErrUnsupported }
func (pebbleFS) PathBase(path string) string                { return filepath.Base(path) }
func (pebbleFS) PathJoin(elem ...string) string             { return filepath.Join(elem...) }
func (pebbleFS) PathDir(path string) string                 { return filepath.Dir(path) }
func (pebbleFS) Unwrap() vfs.FS                             { return nil }

// pebbleFile adds a position to a disk.File.
type pebbleFile struct {
	disk.File
	position int64
}

func (f *pebbleFile) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.position)
	f.position += int64(n)
	if n > 0 && errors.Is(err, io.EOF) {
		err = nil
	}
	return n, err
}

func (f *pebbleFile) Write(p []byte) (int, error) {
	n, err := f.WriteAt(p, f.position)
	f.position += int64(n)
	return n, err
}

func (f *pebbleFile) Stat() (vfs.FileInfo, error) {
	size, err := f.Size()
	return fileInfo{size: size}, err
}

func (f *pebbleFile) SyncData() error              { return f.Sync() }
func (*pebbleFile) SyncTo(int64) (bool, error)     { return false, nil }
func (*pebbleFile) Preallocate(int64, int64) error { return nil }
func (*pebbleFile) Prefetch(int64, int64) error    { return nil }
func (*pebbleFile) Fd() uintptr                    { return vfs.InvalidFd }

// folder is an open folder, which Pebble only syncs and closes.
type folder struct {
	disk.File
	fs   disk.FS
	path string
}

func (f folder) Sync() error { return f.fs.SyncDir(f.path) }
func (folder) Close() error  { return nil }

// fileInfo holds the only property that Pebble reads.
type fileInfo struct {
	vfs.FileInfo
	size int64
}

func (i fileInfo) Size() int64 { return i.size }
