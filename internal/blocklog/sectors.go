package blocklog

import (
	"errors"
	"fmt"
	"syscall"

	"tallowreach.example/echomem/internal/disk"
)

const sectorBytes = 4 << 10

// zeroingFile reads a sector that the disk refuses as zeros, which no checksum passes.
type zeroingFile struct{ disk.File }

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
		} else if err != nil {
			return n + read, err
		}
		n += len(sector)
	}
	return n, nil
}

// pastErrors returns a file that is not being appended to, as read through a zeroingFile.
func (s *segment) pastErrors() *segment {
	view := &segment{Span: s.Span, name: s.name, file: zeroingFile{s.file}, packed: s.packed, kept: s.kept, fences: s.fences, entriesEnd: s.entriesEnd}
	view.size.Store(s.size.Load())
	if s.compressed != nil {
		view.compressed = new(*s.compressed)
		view.compressed.File, view.file = zeroingFile{s.compressed.File}, view.compressed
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
	s.unread, s.unpackable, s.file, s.fences = err, true, zeroingFile{file}, nil
	if s.packed != nil {
		s.becomePacked()
	}
	return s.load()
}

// Unread returns the error of any file that ends beyond a position, and that OpenToMend could not read. Records that no index
// knows may lie there, so the log is then of no use.
func (l *Log) Unread(beyond Position) (err error) {
	for _, s := range l.segments() {
		if s.To > beyond && s.unread != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", l.path(s), s.unread))
		}
	}
	return err
}
