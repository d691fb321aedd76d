package arrivals

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tallowreach.example/echomem/internal/disk"
)

// The file is entries of one size, each big-endian and followed by its CRC-32. They outlive the process
// once they are appended, and a power cut after Flush. The CRC starts from the format's name.
var (
	entrySize  = binary.Size(entry{}) + crc32.Size
	formatSeed = crc32.ChecksumIEEE([]byte("echomem arrivals 1"))
)

// unflushedSuffix names an empty file beside it, which exists from the first append until it is closed.
const unflushedSuffix = ".unflushed"

// latestTime, in the year 10,889, keeps sums of times from overflowing.
const latestTime = 1 << 48 * 1000

type file struct {
	mu   sync.Mutex // held for I/O, and to thin
	fs   disk.FS
	path string
	open disk.File // nil until it is appended to
	// saved is how many of the spans the file holds, unless it is outdated and must be replaced.
	saved    int
	outdated bool
	thinAt   int
	// unflushed is set by an append, and named once the file's name is durable.
	unflushed, named bool
	// replacing is set during that, since it takes two flushes.
	replacing atomic.Bool
}

// Open reads the record of a store that is at a point. passes reports whether the store's log goes through an earlier one.
// What the record has beyond the log, as after a power cut, is forgotten. What the log has beyond the record, as after
// a release that keeps none, is noted as vague.
func Open(fsys disk.FS, path string, now Point, passes func(Point) bool) (*Timeline, error) {
	t := &Timeline{opened: time.Now(), file: file{fs: fsys, path: path}}
	t.Follow(alone{})
	content, err := disk.ReadFile(fsys, path)
	unreadable := errors.Is(err, syscall.EIO) // nothing is then known, as without the file
	if err != nil && !unreadable && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	t.spans = parse(content)
	lost := func(s *span) bool {
		if s.End == 0 { // which any log passes, so it tells nothing if later ones are lost
			return s != t.last()
		}
		return (s.End != now.End || s.Stamp != now.Stamp) && !passes(s.Point)
	}
	kept := len(t.spans)
	for kept > 0 && lost(&t.spans[kept-1]) {
		kept--
	}
	t.spans = t.spans[:kept]
	t.file.saved, t.file.outdated, t.file.thinAt = kept, unreadable || len(content) != kept*entrySize, kept+leastToThin
	if kept == 0 {
		t.add(entry{Point: now, Vague: true, Filling: true})
		t.last().First = 0
	} else if before := *t.last(); before.Point != now {
		t.add(entry{Point: now, Vague: true, Filling: before.Filling})
		t.last().First = min(before.Last, t.last().Last)
	}
	return t, nil
}

// parse returns the sound entries. The one after any damage takes in what was lost.
func parse(content []byte) (spans []span) {
	var last entry
	damaged := false
	for record := range slices.Chunk(content, entrySize) {
		e, sound := parseEntry(record)
		if !sound || e.End < last.End {
			damaged = true
			continue
		}
		if damaged {
			e.First, e.Vague = min(last.Last, e.First), true
		}
		spans, last, damaged = append(spans, span{entry: e}), e, false
	}
	return spans
}

// Check reports damage to a file that was closed. In any other it cannot be told from what a power cut leaves.
func Check(fsys disk.FS, path string) error {
	if _, err := disk.ReadFile(fsys, path+unflushedSuffix); err == nil {
		return nil
	}
	content, err := disk.ReadFile(fsys, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil && len(parse(content))*entrySize != len(content) {
		return fmt.Errorf("%s is damaged, so some claims have lost their accepted_at; a start mends the file", path)
	}
	return err
}

func parseEntry(record []byte) (e entry, sound bool) {
	size, err := binary.Decode(record, binary.BigEndian, &e)
	return e, err == nil && len(record) == entrySize && 0 <= e.First && e.First <= e.Last && e.Last < latestTime &&
		binary.BigEndian.Uint32(record[size:]) == crc32.Update(formatSeed, crc32.IEEETable, record[:size])
}

func encode(spans []span) []byte {
	b := make([]byte, 0, len(spans)*entrySize)
	for i := range spans {
		start := len(b)
		b, _ = binary.Append(b, binary.BigEndian, &spans[i].entry) // its size is fixed
		b = binary.BigEndian.AppendUint32(b, crc32.Update(formatSeed, crc32.IEEETable, b[start:]))
	}
	return b
}

// Save appends what is new. It does not wait while the file is being replaced. What it fails to write, a later call does.
func (t *Timeline) Save() {
	if t != nil && !t.file.replacing.Load() {
		t.file.mu.Lock()
		defer t.file.mu.Unlock()
		_ = t.file.append(t.snapshot())
	}
}

// Tend saves what is new. If thinning is due, it does that first, and replaces the file.
func (t *Timeline) Tend() error {
	f := &t.file
	f.mu.Lock()
	defer f.mu.Unlock()
	t.mu.Lock()
	t.noteFilled()
	t.mu.Unlock()
	if old := t.snapshot(); len(old) >= f.thinAt {
		kept := thinned(old, t.read().now)
		f.outdated, f.thinAt = true, 2*len(kept)+leastToThin
		t.mu.Lock()
		t.spans = append(kept, t.spans[len(old):]...)
		t.mu.Unlock()
	}
	if f.outdated {
		f.replacing.Store(true)
		defer f.replacing.Store(false)
		spans := t.snapshot()
		if err := errors.Join(f.close(), disk.WriteAtomic(f.fs, f.path, encode(spans))); err != nil {
			return err
		}
		f.saved, f.outdated = len(spans), false
	}
	return f.append(t.snapshot())
}

func (f *file) append(spans []span) (err error) {
	if f.outdated || f.saved == len(spans) {
		return nil
	}
	if f.open == nil {
		if err := disk.WriteAtomic(f.fs, f.path+unflushedSuffix, nil); err != nil {
			return err
		}
		opened, err := f.fs.OpenFile(f.path, true)
		if err != nil {
			return err
		}
		f.open = opened
	}
	if _, err = f.open.WriteAt(encode(spans[f.saved:]), int64(f.saved*entrySize)); err == nil {
		f.saved, f.unflushed = len(spans), true
	}
	return err
}

// Flush makes what has been appended durable, and holds up no Save. It must not run beside Tend or Close.
func (t *Timeline) Flush() error {
	f := &t.file
	f.mu.Lock()
	open, due := f.open, f.unflushed
	f.unflushed = false
	f.mu.Unlock()
	if open == nil || !due {
		return nil
	}
	err := open.Sync()
	if err == nil && !f.named {
		err = f.fs.SyncDir(filepath.Dir(f.path))
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.named, f.outdated = err == nil, f.outdated || err != nil // a failed flush may have dropped what was written
	return err
}

func (f *file) close() (err error) {
	if f.open != nil {
		err, f.open = f.open.Close(), nil
	}
	return err
}

// Close saves what is new, and flushes it.
func (t *Timeline) Close() error {
	err := t.Tend()
	t.file.mu.Lock()
	defer t.file.mu.Unlock()
	t.file.outdated = true // so that a late Save writes nothing
	if err == nil {
		err = t.file.flush()
	}
	return errors.Join(err, t.file.close())
}

func (f *file) flush() error {
	file, err := f.fs.OpenFile(f.path, true)
	if err != nil {
		return err
	}
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := f.fs.Remove(f.path + unflushedSuffix); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
