// Package blocklog is a checksummed, segmented, append-only log of blocks.
//
// Only the last segment can hold unsynced bytes: a segment is synced before the
// next is made. Damage costs only the records that it touches.
//
// Records can be dropped. The survivors of a segment then move to a kept file,
// and keep their positions. A finished file of either kind can be compressed.
package blocklog

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"tallowreach.example/echomem/internal/disk"
)

const (
	// DefaultSegmentSize is the size past which a large log starts a new segment.
	// In a smaller one a segment is a share of the whole, since room is taken back a file at a time.
	DefaultSegmentSize   = 192 << 20
	leastSegmentSize     = 4 << 20
	leastExpiringSegment = 256 << 10
	segmentShare         = 32
	// maxAppend is the most bytes of records that one Append takes.
	maxAppend = 32 << 20
)

// ErrSync means that a flush failed. What the disk holds is then unknown, so
// every later Sync fails too: open the log again.
var ErrSync = errors.New("flush failed")

// syncError does not wrap its cause: a full disk passes, but this does not.
type syncError struct {
	path  string
	cause error
}

func (e *syncError) Error() string {
	return fmt.Sprintf("%v: %s: %v", ErrSync, e.path, disk.Cause(e.cause))
}
func (e *syncError) Unwrap() error { return ErrSync }

// Log is an open log. It is safe for concurrent use, and reads take no lock.
type Log struct {
	fs          disk.FS
	dir         string
	segmentSize int64
	list        atomic.Pointer[[]*segment] // ascending; replaced under mu
	bytes       atomic.Int64
	durable     atomic.Uint64 // the position up to which the log is flushed
	onRemove    func()

	dropping sync.Mutex // held for a Propose, an Adopt or a Reclaim
	dropped  atomic.Pointer[dropped]
	proposed *dropped

	rewriting sync.Mutex // held for a Reclaim or a Compress; guards unsettled
	unsettled bool

	mu         sync.Mutex // held for an Append; guards the next few
	sealed     bool       // the next record starts a new segment
	torn       bool       // a failed write may have left bytes beyond the end
	lastNumber uint32
	buffer     []byte

	tailMu sync.Mutex // guards tail and end, for Sync
	tail   *segment
	end    Position

	syncMu  sync.Mutex // held across a flush; guards the rest
	suspect *suspect   // to be written again before the next flush
	syncErr error
}

// segment is one file of the log: a numbered one, or a kept one.
type segment struct {
	Span // the positions that it stands for
	name string
	file disk.File
	size atomic.Int64
	// leaving is set once Remove has been asked to delete it.
	leaving atomic.Bool
	// badHeader is set until MendHeaders has dealt with it.
	badHeader bool
	// compressed, if set, is file. Size and offsets are still those of the plain one.
	compressed *compressedFile

	kept       bool
	fences     []fence
	entriesEnd int64
}

func segmentName(number uint32) string { return fmt.Sprintf("%08d.log", number) }

func newSegment(number uint32) *segment {
	return &segment{Span: Span{positionOf(number, 0), positionOf(number+1, 0)}, name: segmentName(number)}
}

// Dir returns the log's folder.
func (l *Log) Dir() string { return l.dir }

func (l *Log) path(s *segment) string { return filepath.Join(l.dir, s.name) }

func (l *Log) segments() []*segment { return *l.list.Load() }

// setSegments needs mu, unless the log is still being opened.
func (l *Log) setSegments(all []*segment) {
	var bytes int64
	for _, s := range all {
		if s.compressed != nil {
			bytes += s.compressed.storedSize
		} else {
			bytes += s.size.Load()
		}
	}
	l.list.Store(&all)
	l.bytes.Store(bytes)
}

func (l *Log) targetSize() int64 {
	least := int64(leastSegmentSize)
	if len(l.Note()) > 0 {
		least = leastExpiringSegment
	}
	return min(max(l.Bytes()/segmentShare, least), l.segmentSize)
}

func (l *Log) setTail(s *segment) {
	l.tailMu.Lock()
	defer l.tailMu.Unlock()
	l.tail, l.end = s, s.From+Position(s.size.Load())
}

func (l *Log) tailAndEnd() (*segment, Position) {
	l.tailMu.Lock()
	defer l.tailMu.Unlock()
	return l.tail, l.end
}

// Append writes the records' blocks, and sets their positions and stamps. They
// then survive the process, but a power cut only after Sync. After an error the
// log is as it was, though a crash may yet bring some of the records back.
func (l *Log) Append(records []Record) error {
	for i := range records {
		records[i].Stamp = rand.Uint32()
	}
	return l.AppendStamped(records)
}

// AppendStamped is Append with the stamps that the records have.
func (l *Log) AppendStamped(records []Record) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.cutTorn(); err != nil {
		return err
	}
	if l.tail == nil || l.sealed || l.tail.size.Load() >= l.targetSize() {
		if err := l.roll(); err != nil {
			return err
		}
	}
	s, b := l.tail, l.buffer[:0]
	size := s.size.Load()
	if size == 0 {
		b = append(b, segmentHeader()...)
	}
	for i := range records {
		r := &records[i]
		r.Position = s.From + Position(size) + Position(len(b))
		b = appendRecord(b, r)
	}
	if len(b) > maxAppend {
		return fmt.Errorf("append of %d bytes; the limit is %d", len(b), maxAppend)
	}
	if cap(b) <= 1<<20 {
		l.buffer = b
	}
	if _, err := s.file.WriteAt(b, size); err != nil {
		l.torn = true
		return errors.Join(err, l.cutTorn())
	}
	s.size.Add(int64(len(b)))
	l.bytes.Add(int64(len(b)))
	l.setTail(s)
	return nil
}

func (l *Log) cutTorn() error {
	if !l.torn {
		return nil
	}
	err := l.tail.file.Truncate(l.tail.size.Load())
	l.torn = err != nil
	return err
}

func (l *Log) roll() (err error) {
	if err := l.Sync(); err != nil {
		return err
	}
	s := newSegment(l.lastNumber + 1)
	if s.file, err = l.fs.OpenFile(l.path(s), true); err != nil {
		return err
	}
	if err := l.fs.SyncDir(l.dir); err != nil {
		return errors.Join(err, s.file.Close())
	}
	l.setSegments(append(slices.Clip(l.segments()), s))
	l.lastNumber, l.sealed = l.lastNumber+1, false
	l.setTail(s)
	return nil
}

// Sync returns once every record appended before the call is durable.
// Callers that wait together share one flush.
func (l *Log) Sync() error {
	_, wanted := l.tailAndEnd()
	l.syncMu.Lock()
	defer l.syncMu.Unlock()
	if l.syncErr != nil || Position(l.durable.Load()) >= wanted {
		return l.syncErr
	}
	if err := l.rewriteSuspect(); err != nil {
		return err
	}
	tail, end := l.tailAndEnd()
	if err := tail.file.Sync(); err != nil {
		l.syncErr = &syncError{l.path(tail), err}
		return l.syncErr
	}
	l.durable.Store(uint64(end))
	return nil
}

// Seal returns a position above every record so far and below every later one.
func (l *Log) Seal() Position {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.tail != nil && !l.sealed && l.tail.size.Load() == 0 {
		return l.tail.From // or each try on a full disk would leave one more empty file
	}
	l.sealed = true
	return positionOf(l.lastNumber+1, 0)
}

// Remove deletes some Files from below a position that Seal returned, once the rest are durable.
func (l *Log) Remove(files []Extent) error {
	if err := l.Sync(); err != nil {
		return err
	}
	var leaving []*segment
	for _, f := range files {
		s := l.segmentAt(f.From)
		s.leaving.Store(true)
		leaving = append(leaving, s)
	}
	l.onRemove()
	for _, s := range leaving {
		if err := l.fs.Remove(l.path(s)); err != nil {
			return err
		}
		l.mu.Lock()
		l.setSegments(slices.DeleteFunc(slices.Clone(l.segments()), func(other *segment) bool { return other == s }))
		l.torn = l.torn && s != l.tail
		l.mu.Unlock()
		if err := s.file.Close(); err != nil {
			return err
		}
	}
	return l.fs.SyncDir(l.dir)
}

// Bytes returns the log's size on disk.
func (l *Log) Bytes() int64 { return l.bytes.Load() }

func (l *Log) segmentAt(p Position) *segment {
	all := l.segments()
	if i := sort.Search(len(all), func(i int) bool { return all[i].To > p }); i < len(all) && all[i].From <= p {
		return all[i]
	}
	return nil
}

// Close closes the files. It flushes nothing.
func (l *Log) Close() (err error) {
	for _, s := range l.segments() {
		err = errors.Join(err, s.file.Close())
	}
	return err
}
