package blocklog

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"syscall"
)

// Mender is told of the damage that a log meets.
type Mender interface {
	// Suspect says that the file at a position may be damaged. It must not wait.
	Suspect(at Position)
	// Await is Suspect for a record that cannot be read. It may wait until that is worth another try, and returns
	// what the read's error is to be joined with if that fails too.
	Await(at Position) error
}

// mending is a Log's part in that.
type mending struct {
	mender  atomic.Pointer[Mender]
	patches sync.Map // Record by Position
}

// SetMender names the log's one Mender.
func (l *Log) SetMender(m Mender) { l.mender.Store(&m) }

// IsUnreadable reports whether a read's error says that the disk has lost what was read, for now or for good.
func IsUnreadable(err error) bool { return errors.Is(err, ErrDamaged) || errors.Is(err, syscall.EIO) }

// Patch has a record read from memory, if its file fails it, until that is mended.
func (l *Log) Patch(r Record) { l.patches.Store(r.Position, r) }

// Patched returns the record that Patch was given for a position.
func (l *Log) Patched(at Position) (Record, bool) {
	found, _ := l.patches.Load(at)
	r, ok := found.(Record)
	return r, ok
}

// readAhead is readFile, which falls back on the patches and the Mender.
func (r *Reader) readAhead(at Position, bytes int) (Record, error) {
	// The first wait may be for a mending that had looked at the record before it went bad.
	const mostWaits = 2
	var excuse error
	for waits := 0; ; waits++ {
		record, err := r.readFile(at, bytes)
		if err == nil || r.unaided || !IsUnreadable(err) {
			return record, err
		}
		mender := r.log.mender.Load()
		if mender == nil || waits == mostWaits {
			return record, errors.Join(excuse, err)
		}
		excuse = (*mender).Await(at)
		patch, patched := r.log.Patched(at)
		if patched {
			return patch, nil
		}
	}
}

// UnaidedReader returns a ReusingReader of what the files themselves hold.
func (l *Log) UnaidedReader() *Reader { return &Reader{log: l, reused: new([]byte), unaided: true} }

// noteScan takes the outcome of a scan of a file.
func (l *Log) noteScan(s *segment, damaged bool, err error) {
	if !damaged && !IsUnreadable(err) || l.segmentAt(s.From) != s {
		return
	}
	s.damaged.Store(true)
	if mender := l.mender.Load(); mender != nil {
		(*mender).Suspect(s.From)
	}
}

// awaitsMender reports whether only Mend may replace a file. The log cannot tell what its damage has cost.
func (l *Log) awaitsMender(s *segment) bool { return s.damaged.Load() && l.mender.Load() != nil }

var errAwaitsMender = errors.New("a damaged file must be mended first")

// SuspectDamaged tells the Mender of each file that awaits it.
func (l *Log) SuspectDamaged() {
	for _, s := range l.segments() {
		l.noteScan(s, s.damaged.Load(), nil)
	}
}

// File is one of a log's files as it was at one moment, or the place of one that is missing.
type File struct {
	Span
	segment *segment
}

// HasLive reports whether a span has a sound record that is not dropped.
func (l *Log) HasLive(span Span) bool {
	found := errors.New("a record")
	return errors.Is(l.Scan(span, func(Record, bool) error { return found }, func(Gap) error { return nil }), found)
}

// FileAt returns the File that stands for a position.
func (l *Log) FileAt(at Position) File {
	gap := newSegment(at.segment()).Span
	for _, s := range l.segments() {
		switch {
		case s.has(at):
			return File{s.Span, s}
		case s.To <= at:
			gap.From = max(gap.From, s.To)
		default:
			gap.To = min(gap.To, s.From)
		}
	}
	return File{Span: gap}
}

// Bytes returns about the room that a copy of what is left of the file takes.
func (f File) Bytes() int64 {
	if f.segment == nil {
		return 0
	}
	return f.segment.size.Load()
}

// Unread reports whether the disk refused a part of the file as the log was opened.
func (f File) Unread() bool { return f.segment != nil && f.segment.unread != nil }

// Damaged reports whether that is so, or a scan has met damage in the file.
func (f File) Damaged() bool { return f.segment != nil && f.segment.damaged.Load() }

// ErrReplaced means that a File is no longer the log's.
var ErrReplaced = errors.New("another file has taken its place")

// Mend replaces a file by one that has a record at each of some rising positions, from the file or else from the patches. It
// keeps any other record too, though one that follows damage only if it is sound. A crash leaves the old file or the new.
func (l *Log) Mend(ctx context.Context, f File, positions []Position, sound func(Record) bool) error {
	l.rewriting.Lock()
	defer l.rewriting.Unlock()
	if l.unsettled {
		return errUnsettled
	} else if l.FileAt(f.From) != f { // and a patch might bring back what has been reclaimed
		return ErrReplaced
	}
	if f.segment != nil {
		if err := l.leaveTail(f.segment); err != nil {
			return err
		}
	}
	whole, err := l.writeFile(ctx, f.Span, func(add func(Record) error) error { return l.merge(f, positions, sound, add) })
	switch {
	case err != nil:
		return err
	case f.segment != nil:
		return l.install([]*segment{f.segment}, f.Span, whole)
	case whole != nil:
		return l.insert(whole)
	}
	return nil
}

// Unpatch forgets the patches in a span.
func (l *Log) Unpatch(r Span) {
	for at := range l.patches.Range {
		if r.has(at.(Position)) {
			l.patches.Delete(at)
		}
	}
}

// merge gives add the records of the file that Mend makes.
func (l *Log) merge(f File, positions []Position, sound func(Record) bool, add func(Record) error) error {
	var end Position
	addPatches := func(before Position) error {
		for ; len(positions) > 0 && positions[0] < before; positions = positions[1:] {
			patch, ok := l.Patched(positions[0])
			if !ok {
				return &DamageError{l.dir, Span{positions[0], positions[0] + 1}}
			} else if err := add(patch); err != nil {
				return err
			}
			end = patch.End()
		}
		return nil
	}
	if f.segment == nil {
		return addPatches(f.To)
	}
	_, err := l.scanLasting(f.segment.pastErrors(), nil, f.Span, func(r Record, afterDamage bool) error {
		if err := addPatches(r.Position); err != nil {
			return err
		}
		_, patched := l.Patched(r.Position)
		switch {
		case patched:
			return nil
		case len(positions) > 0 && positions[0] == r.Position:
			positions = positions[1:]
		case r.Position < end, len(positions) > 0 && r.End() > positions[0], afterDamage && (!r.unpack() || !sound(r)):
			return nil
		}
		end = r.End()
		return add(r)
	})
	if err != nil {
		return err
	}
	return addPatches(f.To)
}

// insert is install for a file that takes no other's place.
func (l *Log) insert(s *segment) error {
	err := l.fs.Rename(filepath.Join(l.dir, keptTemp), l.path(s))
	if err == nil {
		err = l.fs.SyncDir(l.dir)
	}
	if err != nil {
		l.unsettled = true
		return fmt.Errorf("%w: %v", errUnsettled, errors.Join(err, s.file.Close()))
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	all := l.segments()
	i := sort.Search(len(all), func(i int) bool { return all[i].From > s.From })
	l.setSegments(slices.Insert(slices.Clone(all), i, s))
	return nil
}
