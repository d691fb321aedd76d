package blocklog

import (
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"

	"tallowreach.example/echomem/internal/disk"
)

const sectorBytes = 4 << 10

// zeroingFile reads a sector that the disk refuses as zeros, which no checksum passes, and then sets refused.
type zeroingFile struct {
	disk.File
	refused *atomic.Bool
}

func (f zeroingFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if !errors.Is(err, syscall.EIO) {
		return n, err
	}
	for n < len(p) {
		at := offset + int64(n)
		sector := p[n:min(len(p), n+int(sectorBytes-at%sectorBytes))]
		read, err := f.File.ReadAt(sector, at)
		if errors.Is(err, syscall.EIO) {
			clear(sector)
			f.refused.Store(true)
		} else if err != nil {
			return n + read, err
		}
		n += len(sector)
	}
	return n, nil
}

// pastErrors returns a view of a file as it is now, read through a zeroingFile.
func (s *segment) pastErrors() *segment {
	view := &segment{Span: s.Span, name: s.name, file: zeroingFile{s.file, &s.refused}, packed: s.packed, kept: s.kept, fences: s.fences, entriesEnd: s.entriesEnd}
	view.size.Store(s.size.Load())
	if s.compressed != nil {
		view.compressed = new(*s.compressed)
		view.compressed.File, view.file = zeroingFile{s.compressed.File, &s.refused}, view.compressed
	} else if s.unread != nil && !s.kept {
		_ = view.loadUnread() // its kind was a guess, and the error may have passed. The scan meets any other.
	}
	return view
}

// loadPastErrors is load, and gets what it can of a file that the disk refuses in part. The error may pass, so such a file
// is not written to, only replaced by Mend.
func (s *segment) loadPastErrors() error {
	file := s.file
	err := s.load()
	if !errors.Is(err, syscall.EIO) {
		return err
	}
	s.markUnread(err)
	s.file, s.fences = zeroingFile{file, &s.refused}, nil
	if s.packed != nil {
		s.becomePacked()
	}
	return s.loadUnread()
}

func (s *segment) markUnread(err error) {
	s.unread, s.unpackable = err, true
	s.refused.Store(true)
	s.damaged.Store(true)
}

// loadUnread is load for a file whose entries may go on beyond the last that can be read.
func (s *segment) loadUnread() error {
	err := s.load()
	s.keepEnd()
	return err
}

// keepEnd counts whatever follows the last sound entry of a packed file among its entries, so that scans meet it and no trailer covers it.
func (s *segment) keepEnd() {
	if s.packed != nil && !s.packed.finished {
		s.packed.EntriesEnd = s.size.Load()
	}
}

// UnreadError means that the disk refuses a part of a file.
type UnreadError struct{ Path string }

func (e *UnreadError) Error() string { return fmt.Sprintf("%s: %v", e.Path, syscall.EIO) }
func (e *UnreadError) Unwrap() error { return syscall.EIO }

// refusal returns an *UnreadError if the disk has refused a part of a file, and otherwise nil.
func (l *Log) refusal(s *segment) error {
	if !s.refused.Load() {
		return nil
	}
	return &UnreadError{l.path(s)}
}
