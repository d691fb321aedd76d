// Package disk is the small file system interface through which a node keeps
// everything that must survive a crash. Tests replace it with disktest.FS,
// which loses unsynced writes.
//
// The durability rules are POSIX's. A file's bytes and length are durable after
// File.Sync. Its name (a create, a rename, a removal) is durable only after
// FS.SyncDir on its folder.
package disk

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"syscall"
)

// FS is a file system. A missing file or folder gives an error that matches
// fs.ErrNotExist.
type FS interface {
	// OpenFile opens a file for reading and writing. It never truncates. With
	// create, a missing file is made empty.
	OpenFile(path string, create bool) (File, error)
	// Remove deletes a file or an empty folder. Open handles keep working.
	Remove(path string) error
	// Rename moves a file within its folder, atomically replacing newPath.
	Rename(oldPath, newPath string) error
	// List returns the sorted names in a folder.
	List(dir string) ([]string, error)
	// MkdirAll durably makes a folder and any missing parents.
	MkdirAll(dir string) error
	// SyncDir makes the names in a folder durable.
	SyncDir(dir string) error
	// Free returns the bytes that can still be written under dir.
	Free(dir string) (uint64, error)
}

// File is an open file. It is safe for concurrent use.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Truncate(size int64) error
	// Sync makes the file's bytes and length durable. After a failure the
	// unsynced bytes may be lost although reads still show them and a later
	// Sync succeeds: write them again before relying on them.
	Sync() error
}

// Mapper is a File that can also be read as memory.
type Mapper interface {
	// Map returns the first size bytes of the file, for reading at random, until Close.
	// Touching a byte that lies past the file's end, or that the disk cannot give, is a fault.
	Map(size int64) ([]byte, error)
}

// Evicter is a File that the system keeps a copy of in memory.
type Evicter interface {
	// Evict has the next reads of all that is flushed come from the disk.
	Evict() error
}

// EvictAll evicts each file in a folder. It passes over those that have gone, or are another user's.
func EvictAll(fsys FS, dir string) error {
	names, err := fsys.List(dir)
	for _, name := range names {
		file, failure := fsys.OpenFile(filepath.Join(dir, name), false)
		if failure == nil {
			if cached, is := file.(Evicter); is {
				failure = cached.Evict()
			}
			failure = errors.Join(failure, file.Close())
		}
		if !errors.Is(failure, fs.ErrNotExist) && !errors.Is(failure, syscall.EISDIR) && !errors.Is(failure, fs.ErrPermission) {
			err = cmp.Or(err, failure)
		}
	}
	return err
}

// BytesIn adds up the sizes of the files in a folder. One that cannot be opened counts for nothing.
func BytesIn(fsys FS, dir string) (total int64) {
	names, _ := fsys.List(dir)
	for _, name := range names {
		if file, err := fsys.OpenFile(filepath.Join(dir, name), false); err == nil {
			size, _ := file.Size()
			total += size
			_ = file.Close() // nothing was written
		}
	}
	return total
}

// IsFull reports whether err means that the disk or the user's quota is full.
func IsFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// IsUnwritable reports whether the error of a write means that the disk takes
// none for now: it is full, read-only or failing, or the folder is closed to us.
func IsUnwritable(err error) bool {
	return IsFull(err) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EIO) || errors.Is(err, fs.ErrPermission)
}

// Cause returns the system's error within err, which names no path, or else err.
func Cause(err error) error {
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return errno
	}
	return err
}

// Fill makes a file take so many bytes of the disk, unless it has that size. It leaves none if it fails.
func Fill(fsys FS, path string, size int64) error {
	file, err := fsys.OpenFile(path, true)
	if err != nil {
		return err
	}
	had, err := file.Size()
	if err == nil && had > size {
		err = file.Truncate(size)
	} else if err == nil && had < size {
		noise, source := make([]byte, min(size-had, 1<<20)), rand.NewChaCha8([32]byte{byte(had >> 20), byte(had >> 28)})
		for ; had < size && err == nil; had += int64(len(noise)) {
			_, _ = source.Read(noise) // which no file system can compress
			_, err = file.WriteAt(noise[:min(int64(len(noise)), size-had)], had)
		}
		if err == nil {
			err = file.Sync()
		}
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, fsys.Remove(path))
	}
	return nil
}

// WriteAtomic durably replaces the file at path. A crash leaves the old content
// or the new one, and perhaps a stray path+".tmp" that the next call reuses.
func WriteAtomic(fsys FS, path string, data []byte) error {
	temporary := path + ".tmp"
	file, err := fsys.OpenFile(temporary, true)
	if err != nil {
		return err
	}
	if err := errors.Join(overwrite(file, data), file.Close()); err != nil {
		return errors.Join(err, fsys.Remove(temporary))
	}
	if err := fsys.Rename(temporary, path); err != nil {
		return err
	}
	return fsys.SyncDir(filepath.Dir(path))
}

func overwrite(file File, data []byte) error {
	if err := file.Truncate(0); err != nil {
		return err
	}
	if _, err := file.WriteAt(data, 0); err != nil {
		return err
	}
	return file.Sync()
}

// ReadFile returns a file's whole content.
func ReadFile(fsys FS, path string) (data []byte, err error) {
	file, err := fsys.OpenFile(path, false)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	data = make([]byte, size)
	_, err = io.ReadFull(io.NewSectionReader(file, 0, size), data)
	return data, err
}

// SyncAll makes a file durable, or a folder and all beneath it, while nothing writes to them. It passes over whatever may
// not be opened for writing, or has gone. It goes on after an error, and returns the first.
func SyncAll(fsys FS, path string) error {
	names, err := fsys.List(path)
	if errors.Is(err, syscall.ENOTDIR) {
		var file File
		if file, err = fsys.OpenFile(path, false); err == nil {
			return errors.Join(syncOrRewrite(file), file.Close())
		}
	} else if err == nil {
		for _, name := range names {
			err = cmp.Or(err, SyncAll(fsys, filepath.Join(path, name)))
		}
		return cmp.Or(err, fsys.SyncDir(path))
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) {
		return nil
	}
	return err
}

// syncOrRewrite writes a file over itself if its flush fails, or the next flush would succeed without writing anything.
func syncOrRewrite(file File) error {
	err := file.Sync()
	if err != nil {
		if size, unknown := file.Size(); unknown == nil {
			_, _ = io.Copy(io.NewOffsetWriter(file, 0), io.NewSectionReader(file, 0, size)) // the first error is the one to tell
		}
	}
	return err
}

// RemoveAll durably deletes dir and all beneath it. A missing dir is no error.
// It is not atomic: a crash may leave any part of the content.
func RemoveAll(fsys FS, dir string) error {
	err := removeTree(fsys, dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return fsys.SyncDir(filepath.Dir(dir))
}

func removeTree(fsys FS, path string) error {
	names, err := fsys.List(path)
	if err != nil && !errors.Is(err, syscall.ENOTDIR) {
		return err
	}
	for _, name := range names {
		if err := removeTree(fsys, filepath.Join(path, name)); err != nil {
			return err
		}
	}
	return fsys.Remove(path)
}

// Born returns when a file was made, in nanoseconds, or 0 if the system does not say. No program that copies files can set that.
func Born(file File) int64 {
	if f, ok := file.(interface{ born() int64 }); ok {
		return f.born()
	}
	return 0
}
