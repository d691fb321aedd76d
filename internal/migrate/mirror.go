package migrate

import (
	"errors"
	"maps"
	"path/filepath"
	"sync"

	json "github.com/go-json-experiment/json/v1"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/manifest"
)

// Saved implements manifest.Former. It passes over errors. An earlier release takes a stateFile that is behind for an old disk at
// worst, and any doubt is also in the receipt, which needs no room.
func (f *Folder) Saved(r *manifest.Record) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.saved {
		f.saved = true
		f.discard(f.inner(upgradingFile)) // the index that it spoke of has been replaced
		if level, _ := f.Level(); level >= manifestLevel {
			f.remove()
		}
	}
	if f.removed {
		return
	}
	log, n := f.receipts.save(r), &r.Node
	s := state{
		Version: stateVersion, Node: n.Key, Records: n.Records, Trusted: n.Trusted, Unproven: n.Unproven, Epochs: map[uint64]uint64{},
		UnderReplicated: n.UnderReplicated + log.Claims - min(log.Claims, n.UnderReplicatedAt), Position: log.Claims, Stamp: log.Stamp,
		Past: past{n.Past.Place, n.Past.Address, n.Past.Settled}, Reclaiming: n.Reclaiming, Mounting: n.Mounting, Mirrored: true,
	}
	maps.Copy(s.Epochs, n.Epochs)
	if content := s.encode(); f.write(f.inner(stateFile), content) { // the outer one is never ahead
		f.write(f.outer(stateFile), content)
	}
	if r.LeftOut {
		f.write(f.inner(leftOutFile), nil)
	} else {
		f.discard(f.inner(leftOutFile))
	}
	if len(r.Corrections) > 0 {
		content, _ := json.Marshal(r.Corrections) // they are numbers
		f.write(f.outer(correctionsFile), content)
	}
}

// write replaces a file's content, if that has changed, and reports whether the file has it.
func (f *Folder) write(path string, content []byte) bool {
	if has, known := f.written[path]; known && has == string(content) {
		return true
	}
	delete(f.written, path)
	if disk.WriteAtomic(f.fs, path, content) != nil {
		return false
	}
	f.written[path] = string(content)
	return true
}

// Noted implements manifest.Former.
func (f *Folder) Noted(flushed manifest.Flushed) {
	f.receipts.update(func(r *receipt) {
		log, pool := flushed.Log, flushed.Pool
		r.Claims, r.Stamp, r.End, r.Dropped = log.Claims, log.Stamp, log.End, log.Dropped
		r.PoolFrom, r.PoolTo, r.PoolBytes = pool.From, pool.To, pool.Bytes
	})
}

// Flush implements manifest.Former.
func (f *Folder) Flush() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.receipts.flush()
}

// Close implements manifest.Former. The next manifest may then use the Folder.
func (f *Folder) Close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.saved = false
	clear(f.written)
	f.receipts.close()
}

// receipts keeps receiptFile, by overwriting it. Errors are passed over, since a receipt that is behind only proves less.
// Only update may be called beside another method.
type receipts struct {
	fs   disk.FS
	path string

	mu   sync.Mutex
	file disk.File // nil until the manifest has been saved
	last receipt
}

func (rs *receipts) update(change func(*receipt)) receipt {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	change(&rs.last)
	if rs.file != nil {
		_, _ = rs.file.WriteAt(rs.last.encode(), 0)
	}
	return rs.last
}

// save durably writes a record's part of the receipt, and returns the whole.
func (rs *receipts) save(record *manifest.Record) receipt {
	changed := false
	now := rs.update(func(r *receipt) {
		before := *r
		r.Doubted, r.Lost, r.LostBefore = !record.Node.Trusted, 0, 0
		if record.Lost {
			r.Lost = 1
		}
		if record.Orphaned {
			r.LostBefore = lossAccepted
		}
		changed = *r != before
	})
	if rs.file == nil {
		rs.open(now)
	} else if changed {
		rs.flush()
	}
	return now
}

// open gives the receipt a new file, as those releases do at each start.
// A disk with no room for that keeps the file that it has.
func (rs *receipts) open(now receipt) {
	file, err := rs.renew(now)
	if err != nil {
		file, err = rs.fs.OpenFile(rs.path, false)
	}
	if err != nil {
		return
	}
	rs.update(func(r *receipt) { rs.file, r.Born = file, disk.Born(file) })
	rs.flush()
	_ = rs.fs.SyncDir(filepath.Dir(rs.path))
}

func (rs *receipts) renew(now receipt) (disk.File, error) {
	temporary := rs.path + ".tmp"
	file, err := rs.fs.OpenFile(temporary, true)
	if err != nil {
		return nil, err
	}
	now.Born = disk.Born(file)
	_, err = file.WriteAt(now.encode(), 0) // none is longer
	if err == nil {
		err = file.Sync()
	}
	if err == nil {
		err = rs.fs.Rename(temporary, rs.path)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close(), rs.fs.Remove(temporary))
	}
	return file, nil
}

func (rs *receipts) flush() {
	if rs.file != nil {
		_ = rs.file.Sync()
	}
}

func (rs *receipts) close() {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if rs.file != nil {
		_ = rs.file.Close()
		rs.file = nil
	}
}
