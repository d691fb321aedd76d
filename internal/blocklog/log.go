// Package blocklog is a checksummed, segmented, append-only log of blocks.
//
// Only the last segment can hold unsynced bytes: a segment is synced before the
// next is made. Damage costs only the records that it touches.
//
// Records can be dropped. The survivors of a segment then move to a kept file,
// and keep their positions. Older releases could compress a finished file of either kind.
//
// After StartPacking, every new file is a packed one, whose records may be in frames of package pack.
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
	"tallowreach.example/echomem/internal/pack"
)

const (
	// DefaultSegmentSize is the size past which a large log starts a new segment.
	// In a smaller one a segment is a share of the whole, since room is taken back a file at a time.
	DefaultSegmentSize   = 192 << 20
	leastSegmentSize     = 4 << 20
	leastExpiringSegment = 256 << 10
	segmentShare         = 32
	// largestPackedFile bounds what Open must read of a tail, which has no trailer.
	largestPackedFile = 64 << 20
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

// Log is an open log. It is safe for concurrent use, and reads wait for no write.
type Log struct {
	fs          disk.FS
	dir         string
	segmentSize int64
	toMend      bool                       // see OpenToMend
	list        atomic.Pointer[[]*segment] // ascending; replaced under mu
	bytes       atomic.Int64
	plainBytes  atomic.Int64
	durable     atomic.Uint64 // the position up to which the log is flushed
	onRemove    func()
	mending

	dropping sync.Mutex // held for a Propose, an Adopt or a Reclaim
	dropped  atomic.Pointer[dropped]
	proposed *dropped
	// copied is what the second file of dropped records has been brought up to.
	copied     *dropped
	dropsDoubt error

	rewriting sync.Mutex // held for a Reclaim or a Pack; guards the next three
	unsettled bool
	sweptFor  *retired
	lastTrial trialOutcome

	packing      atomic.Bool
	dictionaries *dictionaries
	current      atomic.Pointer[pack.Dictionary] // to pack with
	retiring     sync.Mutex                      // held to replace retired
	retired      atomic.Pointer[retired]
	// When current was last chosen the log had renewedAt bytes. So many plain ones have been packed here since, and appended.
	renewedAt, packedSince, grownSince atomic.Int64
	asked                              atomic.Bool // for current, since then

	mu         sync.Mutex // held for an Append; guards the next few
	sealed     bool       // the next record starts a new segment
	torn       bool       // a failed write may have left bytes beyond the end
	lastNumber uint32
	salt       uint32
	used       map[pack.DictionaryID]bool
	buffer     []byte
	codes      []pack.Code
	spare      entry

	tailMu sync.Mutex // guards tail and end, for Sync
	tail   *segment
	end    Position

	syncMu  sync.Mutex // held across a flush; guards the rest
	suspect *suspect   // to be written again before the next flush
	syncErr error
}

// segment is one file of the log: a numbered one, a kept one or a packed one.
type segment struct {
	Span // the positions that it stands for
	name string
	file disk.File
	size atomic.Int64
	// leaving is set once Remove has been asked to delete it.
	leaving atomic.Bool
	// badHeader is set until MendHeaders has dealt with it.
	badHeader bool
	// skipped is set when a scan of records passes over any of its bytes.
	skipped atomic.Bool
	// unread is the error that the disk gave as the file was loaded.
	unread error
	// damaged is set once a scan has met damage, and refused once the disk has refused a sector.
	damaged, refused atomic.Bool
	// onGap, if set, is given what passOver is.
	onGap func(span Span, from, to int64) error
	// compressed, if set, is file. Size and offsets are still those of the plain one.
	compressed *compressedFile

	packed *packedFile
	// unpackable is set, under rewriting, once Pack has failed on it.
	unpackable bool
	// keepsDictionary is set, under rewriting, if Pack is to free it of one that is little used.
	keepsDictionary bool

	kept       bool // or packed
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
	var bytes, plain int64
	for _, s := range all {
		bytes, plain = bytes+s.storedSize(), plain+s.plainSize()
	}
	l.list.Store(&all)
	l.bytes.Store(bytes)
	l.plainBytes.Store(plain)
}

func (l *Log) targetSize() int64 {
	least := int64(leastSegmentSize)
	if len(l.Note()) > 0 {
		least = leastExpiringSegment
	}
	size := min(max(l.Bytes()/segmentShare, least), l.segmentSize)
	if l.packing.Load() {
		return min(size, largestPackedFile)
	}
	return size
}

func (s *segment) storedSize() int64 {
	if s.compressed != nil {
		return s.compressed.storedSize
	}
	return s.size.Load()
}

// plainSize returns about the Size of all the file's records.
func (s *segment) plainSize() int64 {
	if s.packed != nil {
		return s.packed.now().Plain
	}
	return s.size.Load()
}

// end returns the position after the last record of a file that can be the tail.
func (s *segment) end() Position {
	if s.packed != nil {
		return s.packed.now().End
	}
	return s.From + Position(s.size.Load())
}

func (l *Log) setTail(s *segment) {
	l.tailMu.Lock()
	defer l.tailMu.Unlock()
	l.tail, l.end = s, s.end()
}

func (l *Log) tailAndEnd() (*segment, Position) {
	l.tailMu.Lock()
	defer l.tailMu.Unlock()
	return l.tail, l.end
}

// Append writes the records' blocks, and sets their positions and stamps. They
// then survive the process, but a power cut only after Sync. After an error the
// log is as it was, though a crash may yet bring some of the records back.
//
// A log that packs stores a record's Code, if it has one, in place of its payload.
func (l *Log) Append(records []Record) error { return l.append(records, true) }

// AppendStamped is Append with the stamps that the records have.
func (l *Log) AppendStamped(records []Record) error { return l.append(records, false) }

func (l *Log) append(records []Record, stamp bool) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.cutTorn(); err != nil {
		return err
	}
	if l.tailIsDone() {
		if err := l.roll(); err != nil {
			return err
		}
	}
	s, size := l.tail, l.tail.size.Load()
	at := max(l.end, s.From+Position(segmentHeaderSize))
	for i := range records {
		r := &records[i]
		r.Position, at = at, at+Position(r.Size())
		if stamp {
			r.Stamp = l.salt + uint32(r.Position)
		}
	}
	if at-l.end > maxAppend {
		return fmt.Errorf("append of %d bytes; the limit is %d", int64(at-l.end), maxAppend)
	}
	b := l.buffer[:0]
	if size == 0 {
		b = append(b, header(s.version())...)
	}
	start := len(b)
	b, err := l.encode(b, records)
	if err != nil {
		return err
	}
	if cap(b) <= 1<<20 {
		l.buffer = b
	}
	if _, err := s.file.WriteAt(b, size); err != nil {
		l.torn, l.salt = true, rand.Uint32() // others will get these positions
		return errors.Join(err, l.cutTorn())
	}
	if s.packed != nil {
		s.packed.noteAll(&l.spare, b[start:], size+int64(start))
	}
	s.size.Add(int64(len(b)))
	l.bytes.Add(int64(len(b)))
	l.plainBytes.Add(int64(at - l.end))
	l.grownSince.Add(int64(at - l.end))
	l.setTail(s)
	return nil
}

func (l *Log) tailIsDone() bool {
	return l.tail == nil || l.sealed || l.tail.size.Load() >= l.targetSize() || l.end.offset() >= DefaultSegmentSize ||
		l.packing.Load() && l.tail.packed == nil
}

// encode appends records as the tail holds them.
func (l *Log) encode(b []byte, records []Record) ([]byte, error) {
	if l.tail.packed == nil {
		for i := range records {
			b = appendRecord(b, &records[i])
		}
		return b, nil
	}
	l.codes = codesOf(l.codes, records)
	defer clear(l.codes)
	err := l.saveDictionaries(l.codes, l.noteUse)
	return appendEntries(b, records, l.codes), err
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
	if err := l.finishTail(); err != nil {
		return err
	}
	s := newSegment(l.lastNumber + 1)
	if l.packing.Load() {
		s.becomePacked()
	}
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

// finishTail gives a packed tail, which has been flushed, its trailer.
func (l *Log) finishTail() error {
	s := l.tail
	if s == nil || s.packed == nil || s.packed.finished {
		return nil
	}
	l.sealed = true
	if err := s.writeTrailer(); err != nil {
		return err
	}
	l.syncMu.Lock()
	defer l.syncMu.Unlock()
	if err := s.file.Sync(); err != nil {
		l.syncErr = &syncError{l.path(s), err}
	}
	return l.syncErr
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

// unreadSuffix marks a file that is no longer the log's.
const unreadSuffix = ".unread"

// Remove deletes some Files from below a position that Seal returned, once the rest are durable.
// It only renames one that the disk has refused in part, since that error may pass.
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
		remove := l.fs.Remove
		if s.refused.Load() {
			remove = func(path string) error { return l.fs.Rename(path, path+unreadSuffix) }
		}
		if err := remove(l.path(s)); err != nil {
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
	if err := l.fs.SyncDir(l.dir); err != nil {
		return err
	}
	return l.forgetSpentDrops()
}

// PlainBytes returns about the Size of all the records in the files.
func (l *Log) PlainBytes() int64 { return l.plainBytes.Load() }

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
