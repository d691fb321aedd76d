package blocklog

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"syscall"

	"tallowreach.example/echomem/internal/disk"
)

// suspect is the part of the last segment that an earlier process may have
// failed to flush. Linux marks such pages clean and goes on showing them, so a
// later fsync would succeed without them unless they are written again.
type suspect struct {
	from, to int64
	checksum uint32 // of the bytes as Recover saw them
}

// Recover cuts off a torn tail and makes the rest durable. It leaves an end that is damaged, for Scan to tell of.
// Everything below synced is known to be durable and whole. On a full disk the flush is left to
// the next Sync, so that the log can still be read.
//
// Everything below flushed is known to be durable, but may be damaged.
func (l *Log) Recover(synced, flushed Position) error {
	all := l.segments()
	for _, s := range all[:max(len(all)-1, 0)] {
		if cut, err := s.endsInCutFrame(); err != nil {
			return err
		} else if cut {
			s.keepEnd()
		}
	}
	l.lastNumber = max(l.lastNumber, synced.segment()) // whose file may be lost
	if len(all) == 0 || !all[len(all)-1].canBeTail() {
		return nil
	}
	s := all[len(all)-1]
	from, end, err := s.unsynced(synced)
	damaged := false
	if err == nil && s.end() < flushed {
		damaged, err = s.endsInCutFrame()
	}
	if err == nil && !damaged {
		damaged, err = l.endsInDamage(s, end)
	}
	if errors.Is(err, syscall.EIO) {
		s.markUnread(err)
	} else if err != nil {
		return err
	}
	switch {
	case s.unread != nil && !l.toMend:
		return l.refusal(s)
	case s.unread != nil: // the next record starts a new file
		l.end = s.end()
		l.durable.Store(uint64(l.end))
		return nil
	case damaged:
		s.keepEnd()
		end = s.size.Load()
	case end < s.size.Load():
		if err := s.file.Truncate(end); err != nil {
			return err
		}
		s.size.Store(end)
		l.setSegments(all)
	}
	if end == 0 && l.packing.Load() {
		s.becomePacked()
	}
	l.setTail(s)
	l.sealed = damaged || l.end < max(l.dropped.Load().end, synced) || s.packed != nil && (s.packed.finished || s.name != segmentName(s.From.segment()))
	if s.packed == nil && s.has(flushed) { // a full disk that copies on write would refuse to write that again
		from = max(from, min(flushed.offset(), end))
	}
	l.suspect = &suspect{from: from, to: end}
	if l.suspect.checksum, err = s.copyTo(io.Discard, from, end); err != nil {
		return err
	}
	if err := l.Sync(); !disk.IsUnwritable(err) {
		return err
	}
	return nil
}

func (s *segment) canBeTail() bool { return s.packed != nil || !s.kept && s.compressed == nil }

// endsInDamage reports whether the tail has bytes after its last sound record that no power cut explains.
func (l *Log) endsInDamage(s *segment, sound int64) (bool, error) {
	sound = max(sound, int64(segmentHeaderSize))
	if sound >= s.size.Load() {
		return false, nil
	}
	g, err := l.readGap(s, Span{s.From + Position(sound), s.To}, sound, s.size.Load())
	return !g.looksTorn(), err
}

// endsInCutFrame reports whether a packed file has the start of a frame after its last sound entry. Some of its claims may be whole.
func (s *segment) endsInCutFrame() (bool, error) {
	if s.packed == nil || s.packed.finished {
		return false, nil
	}
	header := make([]byte, entryHeaderSize)
	_, err := s.file.ReadAt(header, max(s.packed.EntriesEnd, int64(segmentHeaderSize)))
	if errors.Is(err, io.EOF) {
		return false, nil
	}
	return isFrame(header) && s.has(entryPosition(header)), err
}

// unsynced returns the offsets between which the tail's sound records from a position on lie.
func (s *segment) unsynced(synced Position) (from, end int64, err error) {
	if s.packed != nil && s.packed.finished {
		return s.packed.EntriesEnd, s.size.Load(), nil
	} else if s.packed != nil {
		before, _ := s.between(synced)
		from, end = before.offset, s.packed.EntriesEnd
		if synced >= s.end() {
			from = end
		} else if from == int64(segmentHeaderSize) {
			from = 0
		}
		return from, end, nil
	}
	if synced.segment() == s.From.segment() {
		from = synced.offset()
	}
	end = from
	err = s.scanFile(from, s.size.Load(), func(r Record, _ int64, _ bool) error {
		end = r.End().offset()
		return nil
	})
	return from, end, err
}

// MendHeaders reports each file whose header or trailer is damaged, and writes it again
// if the disk has room. Call it after Recover, which empties a torn new segment.
func (l *Log) MendHeaders(report func(problem string, at Position)) error {
	for _, s := range l.segments() {
		mend := func(damaged bool, part string, write func() error) error {
			if !damaged || s.unread != nil || s.size.Load() == 0 && s.compressed == nil {
				return nil
			}
			report(fmt.Sprintf("the %s of %s is damaged", part, l.path(s)), s.From)
			if err := write(); disk.IsFull(err) {
				return nil
			} else if err != nil {
				return err
			}
			s.badHeader = false
			return s.file.Sync()
		}
		if err := mend(s.badHeader, "header", s.writeHeader); err != nil {
			return err
		} else if err := mend(s.packed != nil && !s.packed.finished && s != l.tail, "trailer", s.writeTrailer); err != nil {
			return err
		}
	}
	return nil
}

func (s *segment) writeHeader() error {
	if s.compressed != nil {
		return s.compressed.writeTables()
	}
	_, err := s.file.WriteAt(header(s.version()), 0)
	return err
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
		return fmt.Errorf("%w: the end of %s changed before it was flushed", ErrDamaged, l.path(s))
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
