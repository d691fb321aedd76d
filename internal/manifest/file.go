package manifest

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"
	"syscall"

	"tallowreach.example/echomem/internal/disk"
)

// readCopy reads one file. What the disk cannot give back is damage; any other error says nothing of the file.
func readCopy(fsys disk.FS, path string) (Copy, error) {
	content, born, err := disk.ReadBorn(fsys, path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return Copy{}, nil
	case errors.Is(err, syscall.EIO):
		return Copy{Damaged: true}, nil
	case err != nil:
		return Copy{}, err
	}
	c, err := decode(content, born)
	if err != nil {
		return c, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

// file writes one copy. Only note may be called beside another method, and it waits for no flush.
type file struct {
	fs   disk.FS
	path string
	// slot is the size of each. own is set once this process has made the file, and flushed its name.
	slot int
	own  bool

	mu      sync.Mutex
	handle  disk.File // nil until a save has reached the file
	born    int64
	flushed Flushed
	// stale is set while the file may lack the notes, since a write or a flush has failed.
	stale bool
	// refusal is the error of the last save.
	refusal error
}

// note overwrites the notes, which takes no room, unless the file has them.
func (f *file) note(flushed Flushed) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.stale, f.flushed = f.stale || flushed != f.flushed, flushed
	return f.catchUp()
}

// catchUp writes the notes if they are stale. The caller holds mu.
func (f *file) catchUp() error {
	if f.handle == nil {
		return f.refusal
	} else if !f.stale {
		return nil
	}
	err := f.writeNotes(f.handle, f.born)
	f.stale = err != nil
	return err
}

func (f *file) writeNotes(handle disk.File, born int64) error {
	_, err := handle.WriteAt(note{f.flushed, born}.sector(), 0)
	return err
}

// save durably replaces the record by a frame. Each process makes a new file, so that an earlier one's content is told even if
// it is written over this one's. So does a record that nears its slot's size. A disk with no room for that keeps the file that it has.
func (f *file) save(record []byte) (err error) {
	defer func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.refusal = err
	}()
	if f.own && len(record) <= f.slot*3/4 {
		return f.overwrite(f.handle, record)
	}
	err = f.replace(record)
	switch {
	case err == nil:
		return nil
	case f.handle == nil:
		if f.adopt(record) == nil {
			return nil
		}
	case len(record) <= f.slot:
		return errors.Join(f.overwrite(f.handle, record), f.syncName())
	}
	return err
}

// overwrite writes the first slot, which readers prefer, and then the second.
//
// Invariant: both are sound beforehand. After a failure one may not be, so the next save begins again as a new process would.
func (f *file) overwrite(handle disk.File, record []byte) error {
	err := writeSlot(handle, pageSize, record)
	if err == nil {
		err = writeSlot(handle, pageSize+f.slot, record)
	}
	if err != nil {
		f.close()
	}
	return err
}

func writeSlot(handle disk.File, offset int, content []byte) error {
	if _, err := handle.WriteAt(content, int64(offset)); err != nil {
		return err
	}
	return handle.Sync()
}

// replace makes a new file, with room for the record to double.
func (f *file) replace(record []byte) error {
	slot, temporary := max(leastSlot, (2*len(record)/pageSize+1)*pageSize), f.path+".tmp"
	handle, err := f.fs.OpenFile(temporary, true)
	if err != nil {
		return err
	}
	content := make([]byte, pageSize+2*slot)
	f.mu.Lock()
	copy(content, note{f.flushed, disk.Born(handle)}.sector())
	f.mu.Unlock()
	copy(content[pageSize:], record)
	copy(content[pageSize+slot:], record)
	err = handle.Truncate(0)
	if err == nil {
		err = writeSlot(handle, 0, content)
	}
	if err == nil {
		err = f.use(handle, func() error { return f.fs.Rename(temporary, f.path) })
	}
	if err != nil {
		return errors.Join(err, handle.Close(), f.fs.Remove(temporary))
	}
	err = f.syncName()
	f.slot, f.own = slot, err == nil
	return err
}

// adopt saves to the file that is there. A crash may have torn a slot of it or left one unflushed, so the two are made equal first.
func (f *file) adopt(record []byte) error {
	content, err := disk.ReadFile(f.fs, f.path)
	if err != nil {
		return err
	}
	f.slot = slotSize(len(content))
	if len(record) > f.slot {
		return syscall.ENOSPC
	}
	handle, err := f.fs.OpenFile(f.path, false)
	if err != nil {
		return err
	}
	sound, other := pageSize, pageSize+f.slot
	if _, err := unframe[Record](content[sound:]); err != nil {
		sound, other = other, sound
	}
	for _, offset := range []int{sound, other} {
		if err == nil {
			err = writeSlot(handle, offset, content[sound:sound+f.slot])
		}
	}
	if err == nil {
		err = f.overwrite(handle, record)
	}
	if err == nil { // only now, since the old notes are the evidence for what the record says
		err = f.use(handle, func() error { return nil })
	}
	if err != nil {
		return errors.Join(err, handle.Close())
	}
	return errors.Join(handle.Sync(), f.syncName())
}

// use gives a file the latest notes, and then its name, with no note in between. It takes the later ones.
func (f *file) use(handle disk.File, name func() error) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	born := disk.Born(handle)
	if err := f.writeNotes(handle, born); err != nil {
		return err
	}
	if err := name(); err != nil {
		return err
	}
	if f.handle != nil {
		_ = f.handle.Close() // it has no name now
	}
	f.handle, f.born, f.stale = handle, born, false
	return nil
}

func (f *file) syncName() error { return f.fs.SyncDir(filepath.Dir(f.path)) }

// syncNotes flushes the notes. A failed flush may drop what was written, so they are then written again before the next.
func (f *file) syncNotes() error {
	f.mu.Lock()
	err := f.catchUp()
	f.mu.Unlock()
	if err != nil || f.handle == nil {
		return err
	}
	if err = f.handle.Sync(); err != nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.stale = true
	}
	return err
}

func (f *file) close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.handle != nil {
		_ = f.handle.Close() // whatever had to last has been flushed
	}
	f.handle, f.own = nil, false
}
