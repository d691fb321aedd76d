package disktest

import (
	"sync/atomic"
	"syscall"

	"tallowreach.example/echomem/internal/disk"
)

const badSectorSize = 4096

// WithBadSector returns a view of the file system in which the sector at an offset of a file gives EIO. So does a write of
// a part of it, since the system must read the rest. A write of all of it mends it.
func (f *FS) WithBadSector(path string, offset int64) (disk.FS, error) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	spoilt, err := f.find("spoil", path)
	return &badSector{FS: f, node: spoilt, start: offset - offset%badSectorSize}, err
}

type badSector struct {
	*FS
	node   *node
	start  int64
	mended atomic.Bool
}

func (b *badSector) OpenFile(path string, create bool) (disk.File, error) {
	opened, err := b.FS.OpenFile(path, create)
	if f, ok := opened.(*file); ok && f.node == b.node {
		return spoiltFile{f, b}, err
	}
	return opened, err
}

func (b *badSector) touchedBy(p []byte, offset int64) bool {
	return !b.mended.Load() && max(offset, b.start) < min(offset+int64(len(p)), b.start+badSectorSize)
}

type spoiltFile struct {
	*file
	bad *badSector
}

func (f spoiltFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.bad.touchedBy(p, offset) {
		return 0, pathError(Read, f.path, syscall.EIO)
	}
	return f.file.ReadAt(p, offset)
}

func (f spoiltFile) WriteAt(p []byte, offset int64) (int, error) {
	if offset <= f.bad.start && offset+int64(len(p)) >= f.bad.start+badSectorSize {
		f.bad.mended.Store(true)
	} else if f.bad.touchedBy(p, offset) {
		return 0, pathError(Write, f.path, syscall.EIO)
	}
	return f.file.WriteAt(p, offset)
}
