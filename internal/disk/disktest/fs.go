// Package disktest is an in-memory disk.FS that misbehaves in every way that a
// real one may: it loses and tears unsynced writes, fills up, fails an fsync
// and flips bits.
package disktest

import (
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"tallowreach.example/echomem/internal/disk"
)

// OpKind names a method of disk.FS or disk.File.
type OpKind string

// The operations that a hook sees. Create is OpenFile with create set.
const (
	Open     OpKind = "open"
	Create   OpKind = "create"
	Remove   OpKind = "remove"
	Rename   OpKind = "rename"
	List     OpKind = "list"
	Mkdir    OpKind = "mkdir"
	SyncDir  OpKind = "syncdir"
	Read     OpKind = "read"
	Write    OpKind = "write"
	Truncate OpKind = "truncate"
	Sync     OpKind = "sync"
)

// Op is an operation that is about to happen.
type Op struct {
	Kind OpKind
	Path string
}

// Mutates reports whether the operation can change what a crash leaves.
func (op Op) Mutates() bool { return op.Kind != Open && op.Kind != List && op.Kind != Read }

// defaultCapacity is large enough never to be reached.
const defaultCapacity = 1 << 40

// FS is an in-memory file system, safe for concurrent use. Absolute and
// relative paths both start at its one root.
type FS struct {
	hook atomic.Pointer[func(Op) error]

	mu       sync.RWMutex
	root     *node
	used     int64 // bytes in files that have a name
	capacity int64
}

var _ disk.FS = (*FS)(nil)

// New returns an empty file system.
func New() *FS { return &FS{root: newFolder(), capacity: defaultCapacity} }

// SetHook calls hook before every operation, on the caller's goroutine and with
// no lock held, so that it may call Crash. An error from hook fails the
// operation. A failed Sync also forgets the file's unsynced writes, as Linux
// does: reads still show them, but no later Sync makes them durable. A nil hook
// removes the last one.
func (f *FS) SetHook(hook func(Op) error) { f.hook.Store(&hook) }

// SetCapacity limits the total size of files. A write stores what fits and
// fails with ENOSPC; no file or folder can be made while nothing is free.
func (f *FS) SetCapacity(bytes int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.capacity = bytes
}

// Used returns the total size of files.
func (f *FS) Used() int64 {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.used
}

// Crash returns what a power loss at this moment could leave: all that was
// synced, and a random part of the other writes (torn at sector boundaries),
// truncations, creates, renames and removals. A nil rng keeps none of those.
// The copy has the same capacity and no hook; f carries on unchanged.
func (f *FS) Crash(rng *rand.Rand) *FS {
	survives := func() bool { return false }
	if rng != nil {
		// Nearly nothing and nearly everything find the most faults.
		chance := []float64{0, 0.5, 0.5, 0.9, 1}[rng.IntN(5)]
		survives = func() bool { return rng.Float64() < chance }
	}
	return f.copyWith(func(root *node) *node { return root.afterCrash(survives) })
}

// Kill returns what killing the process at this moment leaves: every write is
// visible, and those not yet synced can still be lost in a later Crash. The
// copy has the same capacity and no hook; f carries on unchanged.
func (f *FS) Kill() *FS {
	return f.copyWith(func(root *node) *node { return root.clone(map[*node]*node{}) })
}

func (f *FS) copyWith(copyTree func(*node) *node) *FS {
	f.mu.RLock()
	defer f.mu.RUnlock()
	copied := &FS{root: copyTree(f.root), capacity: f.capacity}
	copied.root.walk("", func(_ string, file *node) { copied.used += int64(len(file.data)) })
	return copied
}

// Files returns the path of every file beneath dir, in order.
func (f *FS) Files(dir string) []string {
	f.mu.RLock()
	defer f.mu.RUnlock()
	var paths []string
	if folder, err := f.find("walk", dir); err == nil {
		folder.walk(dir, func(path string, _ *node) { paths = append(paths, path) })
	}
	return paths
}

// FlipBit inverts one bit of a file, both as read and as stored. Bits count
// from the lowest of the first byte.
func (f *FS) FlipBit(path string, bit int64) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	file, err := f.find("flip", path)
	if err != nil {
		return err
	}
	if bit/8 >= int64(len(file.data)) {
		return pathError("flip", path, syscall.EINVAL)
	}
	file.data[bit/8] ^= 1 << (bit % 8)
	if bit/8 < int64(len(file.durableData)) {
		file.durableData[bit/8] ^= 1 << (bit % 8)
	}
	return nil
}

// OpenFile implements disk.FS.
func (f *FS) OpenFile(path string, create bool) (disk.File, error) {
	kind := Open
	if create {
		kind = Create
	}
	var opened disk.File
	err := f.inFolder(kind, path, func(folder *node, name string) error {
		if folder.entries[name] == nil && create {
			if f.used >= f.capacity {
				return syscall.ENOSPC
			}
			folder.relink(link{add: name, node: &node{}})
		}
		switch target := folder.entries[name]; {
		case target == nil:
			return syscall.ENOENT
		case target.isFolder():
			return syscall.EISDIR
		default:
			opened = &file{fs: f, node: target, path: path}
			return nil
		}
	})
	return opened, err
}

// Remove implements disk.FS.
func (f *FS) Remove(path string) error {
	return f.inFolder(Remove, path, func(folder *node, name string) error {
		target := folder.entries[name]
		if target == nil {
			return syscall.ENOENT
		}
		if len(target.entries) > 0 {
			return syscall.ENOTEMPTY
		}
		f.release(target)
		folder.relink(link{remove: name})
		return nil
	})
}

// Rename implements disk.FS.
func (f *FS) Rename(oldPath, newPath string) error {
	return f.inFolder(Rename, newPath, func(folder *node, name string) error {
		if filepath.Dir(oldPath) != filepath.Dir(newPath) {
			return syscall.EXDEV
		}
		oldName := filepath.Base(oldPath)
		source := folder.entries[oldName]
		if source == nil {
			return syscall.ENOENT
		}
		if replaced := folder.entries[name]; replaced != nil && replaced != source {
			f.release(replaced)
		}
		folder.relink(link{remove: oldName, add: name, node: source})
		return nil
	})
}

// List implements disk.FS.
func (f *FS) List(dir string) (names []string, err error) {
	err = f.withFolder(Op{List, dir}, dir, func(folder *node) error {
		names = slices.Sorted(maps.Keys(folder.entries))
		return nil
	})
	return names, err
}

// MkdirAll implements disk.FS.
func (f *FS) MkdirAll(dir string) error {
	return f.withFolder(Op{Mkdir, dir}, "", func(folder *node) error {
		for _, name := range split(dir) {
			if folder.entries[name] == nil {
				if f.used >= f.capacity {
					return syscall.ENOSPC
				}
				folder.relink(link{add: name, node: newFolder()})
				folder.sync()
			}
			if folder = folder.entries[name]; !folder.isFolder() {
				return syscall.ENOTDIR
			}
		}
		return nil
	})
}

// SyncDir implements disk.FS.
func (f *FS) SyncDir(dir string) error {
	return f.withFolder(Op{SyncDir, dir}, dir, func(folder *node) error {
		folder.sync()
		return nil
	})
}

// Free implements disk.FS.
func (f *FS) Free(string) (uint64, error) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return uint64(max(f.capacity-f.used, 0)), nil
}

func (f *FS) before(op Op) error {
	if hook := f.hook.Load(); hook != nil && *hook != nil {
		return pathError(op.Kind, op.Path, (*hook)(op))
	}
	return nil
}

// withFolder runs the hook, then do on the folder dir under the lock.
func (f *FS) withFolder(op Op, dir string, do func(folder *node) error) error {
	if err := f.before(op); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	folder, err := f.find(op.Kind, dir)
	if err != nil {
		return err
	}
	if !folder.isFolder() {
		return pathError(op.Kind, op.Path, syscall.ENOTDIR)
	}
	return pathError(op.Kind, op.Path, do(folder))
}

// inFolder is withFolder for an operation on one name in a folder.
func (f *FS) inFolder(kind OpKind, path string, do func(folder *node, name string) error) error {
	path = filepath.Clean(path)
	return f.withFolder(Op{kind, path}, filepath.Dir(path), func(folder *node) error {
		return do(folder, filepath.Base(path))
	})
}

func (f *FS) find(kind OpKind, path string) (*node, error) {
	found := f.root
	for _, name := range split(path) {
		if found = found.entries[name]; found == nil {
			return nil, pathError(kind, path, syscall.ENOENT)
		}
	}
	return found, nil
}

// release gives back the space of a file that has lost its name.
func (f *FS) release(n *node) {
	f.used -= int64(len(n.data))
	n.unlinked = true
}

func split(path string) []string {
	names := strings.Split(filepath.Clean(path), "/")
	return slices.DeleteFunc(names, func(name string) bool { return name == "" || name == "." })
}

func pathError(kind OpKind, path string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: string(kind), Path: path, Err: err}
}
