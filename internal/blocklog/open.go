package blocklog

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/pack"
)

// Open opens or makes the log in dir, with segments of up to a size. Call Recover before Append or Sync.
func Open(fs disk.FS, dir string, segmentSize int64) (*Log, error) {
	l, err := OpenToMend(fs, dir, segmentSize)
	if err != nil {
		return nil, err
	}
	l.toMend = false
	for _, s := range l.segments() {
		if err := l.refusal(s); err != nil {
			return nil, errors.Join(err, l.Close())
		}
	}
	return l, nil
}

// OpenToMend is Open for a log whose records can be had elsewhere. A sector that the disk refuses is then damage like any other,
// where Open, Recover and Scan would give an *UnreadError.
func OpenToMend(fs disk.FS, dir string, segmentSize int64) (*Log, error) {
	if err := fs.MkdirAll(dir); err != nil {
		return nil, err
	}
	l := &Log{fs: fs, dir: dir, segmentSize: segmentSize, toMend: true, onRemove: func() {}, salt: rand.Uint32(), used: map[pack.DictionaryID]bool{}}
	l.dictionaries = &dictionaries{fs: fs, dir: dir}
	l.setSegments(nil)
	if err := errors.Join(l.loadDropped(), l.openSegments()); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	// No position is ever given out twice, even if damage or an operator has taken the log's end away.
	l.lastNumber = l.dropped.Load().end.segment()
	if all := l.segments(); len(all) > 0 {
		l.lastNumber = max(l.lastNumber, (all[len(all)-1].To - 1).segment())
	}
	l.packing.Store(slices.ContainsFunc(l.segments(), func(s *segment) bool { return s.packed != nil }))
	l.loadRetired()
	l.resumeDictionary()
	return l, nil
}

// openSegments also finishes whatever replacement of files a crash interrupted.
func (l *Log) openSegments() error {
	names, err := l.fs.List(l.dir)
	if err != nil {
		return err
	}
	var found []*segment
	for _, name := range names {
		var number uint32
		if r, ok := parseRangeName(name, packedSuffix); ok {
			found = append(found, newPackedSegment(r))
		} else if r, ok := parseRangeName(strings.TrimSuffix(name, compressedSuffix), keptSuffix); ok {
			found = append(found, &segment{Span: r, name: name, kept: true})
		} else if _, err := fmt.Sscanf(name, "%d.log", &number); err == nil && segmentName(number) == strings.TrimSuffix(name, compressedSuffix) && number != 0 {
			found = append(found, &segment{Span: newSegment(number).Span, name: name})
		} else if name == keptTemp {
			_ = l.fs.Remove(filepath.Join(l.dir, name)) // it only takes room
		}
	}
	// Of files that start together, a kept or packed one comes first, then the wider, then the packed one, and then the compressed one, whose name is longer.
	slices.SortFunc(found, func(a, b *segment) int {
		return cmp.Or(cmp.Compare(a.From, b.From), -cmp.Compare(a.rank(), b.rank()), -cmp.Compare(len(a.name), len(b.name)))
	})
	if len(found) > 1 || slices.ContainsFunc(found, func(s *segment) bool { return s.kept || s.namedCompressed() }) {
		// A killed process may have left a file whose name is not durable.
		if err := l.fs.SyncDir(l.dir); err != nil {
			return err
		}
	}
	var all []*segment
	defer func() { l.setSegments(all) }()
	for _, s := range found {
		var last *segment
		if len(all) > 0 && all[len(all)-1].To > s.From {
			last = all[len(all)-1]
		}
		switch {
		case last != nil && (last.kept || last.From == s.From):
			err = l.fs.Remove(filepath.Join(l.dir, s.name))
		case last != nil:
			err = last.cutAt(s.From)
			fallthrough
		default:
			if err == nil {
				s.file, err = l.fs.OpenFile(filepath.Join(l.dir, s.name), false)
			}
			if err == nil {
				all, err = append(all, s), s.loadPastErrors()
			}
		}
		if err != nil {
			return fmt.Errorf("%s: %w", filepath.Join(l.dir, s.name), err)
		}
	}
	return nil
}

func (s *segment) namedCompressed() bool { return strings.HasSuffix(s.name, compressedSuffix) }

func (s *segment) rank() Position {
	if s.packed != nil {
		return 2*s.To + 1
	} else if s.kept {
		return 2 * s.To
	}
	return 0
}

// cutAt ends a segment where a kept file takes over.
func (s *segment) cutAt(at Position) error {
	s.To = at
	if s.size.Load() <= at.offset() {
		return nil
	}
	s.endAt(at)
	return s.truncate()
}

// endAt shortens a numbered segment that nobody reads yet. Its file follows with truncate.
func (s *segment) endAt(at Position) {
	s.To = at
	s.size.Store(at.offset())
	if s.compressed != nil {
		s.compressed = s.compressed.shortened(at.offset())
		s.file = s.compressed
	}
}

func (s *segment) truncate() error {
	if s.compressed != nil {
		return s.compressed.writeTables()
	}
	return s.file.Truncate(s.size.Load())
}

func (s *segment) version() uint32 {
	if s.packed != nil {
		return packedVersion
	}
	return version
}

func (s *segment) load() error {
	if s.namedCompressed() {
		return s.loadCompressed()
	}
	size, err := s.file.Size()
	s.size.Store(size)
	if err != nil || size < int64(segmentHeaderSize) {
		return err
	}
	found := make([]byte, segmentHeaderSize)
	if _, err := s.file.ReadAt(found, 0); err != nil {
		return err
	}
	if !s.kept && !slices.Equal(found, segmentHeader()) {
		if err := s.tellKind(found); err != nil {
			return err
		}
	}
	s.badHeader = !slices.Equal(found, header(s.version()))
	if err := checkVersion(found, s.version()); err != nil || !s.kept {
		return err
	} else if s.packed != nil {
		return s.loadPacked()
	}
	return s.loadFences()
}

// tellKind finds whether a file with a segment's name is a packed one, by its header or else by its entries.
func (s *segment) tellKind(found []byte) error {
	if slices.Equal(found, header(packedVersion)) {
		s.becomePacked()
		return nil
	}
	var entries, records int64 // either may be a part of the other's text
	err := errors.Join(
		s.scanEntries(0, s.size.Load(), false, func(_ *entry, from, to int64) error { entries += to - from; return nil }),
		s.scanFile(0, s.size.Load(), func(r Record, _ int64, _ bool) error { records += int64(r.Size()); return nil }))
	if entries > records {
		s.becomePacked()
	}
	return err
}

func (s *segment) loadCompressed() error {
	c, sound, err := openCompressed(s.file)
	if err != nil {
		return err
	}
	s.compressed, s.file, s.badHeader = c, c, !sound
	s.size.Store(c.plainSize)
	if !s.kept || c.plainSize == 0 {
		return nil
	}
	return s.loadFences()
}
