package mesh

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/mesh/copies"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/pause"
)

// unspreadName is the file in the store's folder that keeps copies' Unspread for the next process, so that no cut takes a claim
// which no peer has been offered. It is the ids' prefixes, one after another. A damaged one names no claim.
const unspreadName = "unspread"

// unsharedName is a file of the same form, for the claims that package cuts has found overdue.
const unsharedName = "unshared"

// unspreadPoll is how soon the file goes once a peer has its claims.
const unspreadPoll = 100 * time.Millisecond

// unspreadFile is either file.
//
// Invariant: a claim is flushed to the first before its agent is told that it has one copy, unless the disk refuses.
type unspreadFile struct {
	fs   disk.FS
	path string
	// grown is signalled when it has gained claims.
	grown chan struct{}

	mu   sync.Mutex
	size int64
}

func openUnspread(fsys disk.FS, path string) (f *unspreadFile, listed []wire.Prefix, err error) {
	f = &unspreadFile{fs: fsys, path: path, grown: make(chan struct{}, 1)}
	content, err := disk.ReadFile(fsys, f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return f, nil, nil
	}
	for entry := range slices.Chunk(content, len(wire.Prefix{})) {
		if len(entry) == len(wire.Prefix{}) {
			listed, f.size = append(listed, wire.Prefix(entry)), f.size+int64(len(entry))
		}
	}
	f.grown <- struct{}{}
	return f, listed, err
}

// add returns once some entries are durable. Several calls can wait for the disk at once.
func (f *unspreadFile) add(entries []byte) error {
	f.mu.Lock()
	file, err := f.fs.OpenFile(f.path, true)
	if err != nil {
		f.mu.Unlock()
		return err
	}
	if _, err = file.WriteAt(entries, f.size); err == nil && f.size == 0 {
		err = f.fs.SyncDir(filepath.Dir(f.path))
	}
	if err == nil {
		f.size += int64(len(entries))
	}
	f.mu.Unlock()
	select {
	case f.grown <- struct{}{}:
	default:
	}
	return errors.Join(err, file.Sync(), file.Close())
}

// removeIf reports whether all the claims had spread.
func (f *unspreadFile) removeIf(spread func() bool) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !spread() {
		return false
	}
	if f.fs.Remove(f.path) == nil { // one that stays only spares its claims once more
		f.size = 0
		_ = f.fs.SyncDir(filepath.Dir(f.path))
	}
	return true
}

// noteUnspread writes down those of some claims that only this disk has.
func (m *Mesh) noteUnspread(ids []claim.ID, kept []copies.Safety) {
	var entries []byte
	for i, id := range ids {
		if prefix := wire.PrefixOf(id); kept[i] == copies.OneDisk {
			entries = append(entries, prefix[:]...)
		}
	}
	if entries == nil || m.allSpread() {
		return
	}
	if err := m.unspread.add(entries); err != nil && !disk.IsUnwritable(err) { // which the store reports
		m.log.Warn("cannot list the claims that have one copy", "cause", err)
	}
}

func (m *Mesh) allSpread() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.machine.Unspread()) == 0
}

// tendUnspread removes the file whenever its claims have spread.
func (m *Mesh) tendUnspread() {
	for {
		select {
		case <-m.ctx.Done():
			return
		case <-m.unspread.grown:
		}
		for !m.unspread.removeIf(m.allSpread) && m.ctx.Err() == nil {
			_ = pause.For(m.ctx, unspreadPoll) // it looks once more as the mesh stops
		}
	}
}

// tendUnshared keeps that file up to date, once a second and as the mesh stops. exists says whether it is there to begin with.
func (m *Mesh) tendUnshared(exists bool) {
	var entries []byte // those that the disk has yet to take
	for m.ctx.Err() == nil {
		_ = pause.For(m.ctx, time.Second)
		m.mu.Lock()
		overdue, needed := m.machine.TakeOverdue()
		m.mu.Unlock()
		for _, prefix := range overdue {
			entries = append(entries, prefix[:]...)
		}
		switch {
		case !needed && exists:
			entries, exists = nil, !m.unshared.removeIf(func() bool { return true })
		case entries != nil:
			if exists = true; m.unshared.add(entries) == nil {
				entries = nil
			}
		}
	}
}
