package blocklog

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"path/filepath"
	"sort"
	"sync"

	"tallowreach.example/echomem/internal/disk"
)

// A kept file holds what is left of a range of positions, which is its name.
//
//	header:  as a segment's
//	entries: position u64 | record
//	fences:  position u64 | offset u64, of an entry every keptBlock bytes or so
//	trailer: number of fences u32 | CRC-32C of the fences
//
// It stands for that whole range, whatever narrower files a crash has left there.
const (
	positionSize = 8
	fenceSize    = 16
	trailerSize  = 8
	keptBlock    = 8 << 10
	keptSuffix   = ".kept"
	keptTemp     = "kept.tmp"
)

type fence struct {
	position Position
	offset   int64
}

func rangeName(r Span, suffix string) string {
	return fmt.Sprintf("%016x-%016x%s", uint64(r.From), uint64(r.To), suffix)
}

func parseRangeName(name, suffix string) (r Span, ok bool) {
	_, err := fmt.Sscanf(name, "%x-%x", &r.From, &r.To)
	return r, err == nil && rangeName(r, suffix) == name
}

// loadFences reads the fences or, if they are damaged, finds them again.
func (s *segment) loadFences() error {
	size := s.size.Load()
	var trailer [trailerSize]byte
	if _, err := s.file.ReadAt(trailer[:], max(size-trailerSize, 0)); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if s.entriesEnd = size - trailerSize - fenceSize*int64(binary.LittleEndian.Uint32(trailer[:])); s.entriesEnd > int64(segmentHeaderSize) {
		b := make([]byte, size-trailerSize-s.entriesEnd)
		if _, err := s.file.ReadAt(b, s.entriesEnd); err != nil {
			return err
		}
		if len(b) > 0 && crc32.Checksum(b, castagnoli) == binary.LittleEndian.Uint32(trailer[4:]) {
			for ; len(b) > 0; b = b[fenceSize:] {
				s.fences = append(s.fences, fence{Position(binary.LittleEndian.Uint64(b)), int64(binary.LittleEndian.Uint64(b[8:]))})
			}
			return nil
		}
	}
	s.entriesEnd = size
	return s.scanFile(0, size, func(r Record, offset int64, afterDamage bool) error {
		s.addFence(r.Position, offset, afterDamage)
		return nil
	})
}

func (s *segment) addFence(at Position, offset int64, always bool) {
	if n := len(s.fences); n == 0 || always || offset >= s.fences[n-1].offset+keptBlock {
		s.fences = append(s.fences, fence{at, offset})
	}
}

// block returns the bytes of a kept file in which a position's entry must be.
func (s *segment) block(at Position) (from, to int64) {
	i := sort.Search(len(s.fences), func(i int) bool { return s.fences[i].position > at })
	from, to = int64(segmentHeaderSize), s.entriesEnd
	if i > 0 {
		from = s.fences[i-1].offset
	}
	if i < len(s.fences) {
		to = s.fences[i].offset
	}
	return from, to
}

// findEntry looks for a position's record in a block. It does not trust the
// lengths on the way, so that damage costs only the entries that it touches.
func findEntry(block []byte, at Position) (Record, bool) {
	var wanted [positionSize]byte
	binary.LittleEndian.PutUint64(wanted[:], uint64(at))
	for {
		i := bytes.Index(block, wanted[:])
		if i < 0 {
			return Record{}, false
		}
		if r, ok := parseRecord(block[i+positionSize:], at); ok {
			return r, true
		}
		block = block[i+1:]
	}
}

// openTemporary returns the empty file in which the next replacement is made.
func (l *Log) openTemporary() (disk.File, error) {
	file, err := l.fs.OpenFile(filepath.Join(l.dir, keptTemp), true)
	if err != nil {
		return nil, err
	}
	return file, file.Truncate(0)
}

var keptWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 256<<10) }}

// writeKept makes the kept file of a range under a temporary name, from the records that
// fill gives it in order. It returns nil, and makes no file, if there are none.
// Unless compressUpTo is 0, it compresses the file, whose plain size that must bound.
func (l *Log) writeKept(r Span, compressUpTo int64, fill func(add func(Record) error) error) (_ *segment, err error) {
	temporary := filepath.Join(l.dir, keptTemp)
	s, offset := &segment{Span: r, name: rangeName(r, keptSuffix), kept: true}, int64(segmentHeaderSize)
	var out *bufio.Writer
	var frames *compressor
	defer func() {
		if out != nil {
			out.Reset(nil)
			keptWriters.Put(out)
		}
		if err != nil && s.file != nil {
			err = errors.Join(err, l.fs.Remove(temporary), s.file.Close())
		}
	}()
	err = fill(func(r Record) (err error) {
		if out == nil {
			if s.file, err = l.openTemporary(); err != nil {
				return err
			}
			out = keptWriters.Get().(*bufio.Writer)
			out.Reset(io.NewOffsetWriter(s.file, 0))
			if compressUpTo > 0 {
				frames = newCompressor(s.file, compressUpTo)
				out.Reset(frames)
			}
			_, _ = out.Write(segmentHeader()) // an error sticks
		}
		s.addFence(r.Position, offset, false)
		n, err := out.Write(appendRecord(binary.LittleEndian.AppendUint64(out.AvailableBuffer(), uint64(r.Position)), &r))
		offset += int64(n)
		return err
	})
	if err != nil || out == nil {
		return nil, err
	}
	var b []byte
	for _, f := range s.fences {
		b = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(b, uint64(f.position)), uint64(f.offset))
	}
	b = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(b, uint32(len(s.fences))), crc32.Checksum(b, castagnoli))
	_, _ = out.Write(b)
	s.entriesEnd = offset
	s.size.Store(offset + int64(len(b)))
	if err := out.Flush(); err != nil {
		return nil, err
	}
	if frames != nil {
		if s.compressed, err = frames.close(); err != nil {
			return nil, err
		}
		s.name, s.file = s.name+compressedSuffix, s.compressed
	}
	if err := s.file.Sync(); err != nil {
		return nil, err
	}
	return s, nil
}
