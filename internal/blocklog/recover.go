package blocklog

import (
	"bufio"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"tallowreach.example/echomem/internal/disk"
)

// suspect is the part of the last segment that an earlier process may have
// failed to flush. Linux marks such pages clean and goes on showing them, so a
// later fsync would succeed without them unless they are written again.
type suspect struct {
	from, to int64
	checksum uint32 // of the bytes as Recover saw them
}

// Recover cuts off a torn tail and makes the rest durable. Everything below
// synced is known to be durable and whole. On a full disk the flush is left to
// the next Sync, so that the log can still be read.
func (l *Log) Recover(synced Position) error {
	if len(l.segments()) == 0 {
		return nil
	}
	s := l.segments()[len(l.segments())-1]
	var from int64
	if synced.segment() == s.number {
		from = synced.offset()
	}
	end := from
	err := s.scan(from, func(r Record, _ bool) error {
		end = r.End().offset()
		return nil
	})
	if err != nil {
		return err
	}
	if end < s.size.Load() {
		if err := s.file.Truncate(end); err != nil {
			return err
		}
		s.size.Store(end)
	}
	l.setTail(s)
	l.suspect = &suspect{from: from, to: end}
	if l.suspect.checksum, err = s.copyTo(io.Discard, from, end); err != nil {
		return err
	}
	if err := l.Sync(); !disk.IsFull(err) {
		return err
	}
	return nil
}

// MendHeaders reports each segment whose header is damaged, and writes it again
// if the disk has room. Call it after Recover, which empties a torn new segment.
func (l *Log) MendHeaders(report func(problem string)) error {
	for _, s := range l.segments() {
		if !s.badHeader || s.size.Load() == 0 {
			continue
		}
		report(fmt.Sprintf("the header of %s is damaged", l.path(s.number)))
		if _, err := s.file.WriteAt(segmentHeader(), 0); disk.IsFull(err) {
			continue
		} else if err != nil {
			return err
		}
		if err := s.file.Sync(); err != nil {
			return err
		}
		s.badHeader = false
	}
	return nil
}

func (l *Log) rewriteSuspect() error {
	if l.suspect == nil {
		return nil
	}
	s, _ := l.tailAndEnd()
	checksum, err := s.copyTo(io.NewOffsetWriter(s.file, l.suspect.from), l.suspect.from, l.suspect.to)
	if err != nil {
		return err
	}
	if checksum != l.suspect.checksum {
		return fmt.Errorf("%w: the end of %s changed before it was flushed", ErrDamaged, l.path(s.number))
	}
	if err := l.fs.SyncDir(l.dir); err != nil {
		return err
	}
	l.suspect = nil
	return nil
}

func (s *segment) copyTo(w io.Writer, from, to int64) (checksum uint32, err error) {
	hash := crc32.New(castagnoli)
	_, err = io.Copy(io.MultiWriter(w, hash), io.NewSectionReader(s.file, from, to-from))
	return hash.Sum32(), err
}

// Scan calls fn for each intact record from a position on, passing over damage.
// The payload is valid during the call only. afterDamage is true from the first
// damage to the end of its segment: such a record could be part of another's
// body, so its signature is not to be taken on trust.
func (l *Log) Scan(from Position, fn func(r Record, afterDamage bool) error) error {
	for _, s := range l.segments() {
		var offset int64
		if s.number < from.segment() {
			continue
		} else if s.number == from.segment() {
			offset = from.offset()
		}
		if err := s.scan(offset, fn); err != nil {
			return err
		}
	}
	return nil
}

func (s *segment) scan(offset int64, fn func(r Record, afterDamage bool) error) error {
	offset = max(offset, int64(segmentHeaderSize))
	if offset >= s.size.Load() {
		return nil
	}
	left := s.size.Load() - offset
	in := bufio.NewReaderSize(io.NewSectionReader(s.file, offset, left), int(min(left, int64(2*maxRecordSize))))
	afterDamage := false
	for offset+int64(recordHeaderSize) < s.size.Load() {
		b, err := in.Peek(recordHeaderSize)
		if size, ok := recordSize(b); ok && offset+int64(size) <= s.size.Load() {
			b, err = in.Peek(size)
		}
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		step := 1
		if r, ok := parseRecord(b, positionOf(s.number, offset)); ok {
			if err := fn(r, afterDamage); err != nil {
				return err
			}
			step = r.Size()
		} else {
			afterDamage = true
		}
		_, _ = in.Discard(step) // peeked already
		offset += int64(step)
	}
	return nil
}
