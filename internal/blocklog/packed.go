package blocklog

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"
	"sync"

	"tallowreach.example/echomem/internal/pack"
)

// A packed file holds what there is of a range of positions, which is its name. Like a kept file, it stands for that
// whole range. A log that packs writes no other kind, and appends to the last. One that began as the last, or has
// replaced one segment, has that segment's name instead. Numbers are little-endian.
//
//	header:  as a segment's, with packedVersion
//	entries
//	trailer: fences | the ids of the dictionaries that its frames need | totals | CRC-32C of the trailer
//
// Only the last file may lack its trailer. All that a trailer says can be found again from the entries.
const (
	packedSuffix  = ".log"
	packedVersion = 3

	// A read takes all from one fence to the next, which is one full frame, or else about fenceGap bytes.
	fenceGap = 3 << 10
	// usualFrame is the plain size of those that Pack leaves.
	usualFrame = 12 << 10
)

type totals struct {
	To, End Position // of the file's range, and of its last record
	// Plain adds up the Size of the records. Loose is about how many bytes Pack would gain.
	Plain, Loose           int64
	EntriesEnd, FenceBytes int64
}

const totalsSize = 6 * 8

// packedFile is what a trailer says.
type packedFile struct {
	finished bool // the trailer is in the file

	mu sync.RWMutex // guards the rest, which changes only in the log's tail
	totals
	fences       fences
	dictionaries []pack.DictionaryID // in order of first use
}

func newPackedSegment(r Span) *segment {
	s := &segment{Span: r, name: rangeName(r, packedSuffix)}
	s.becomePacked()
	return s
}

func (s *segment) becomePacked() {
	s.kept, s.packed = true, &packedFile{totals: totals{To: s.To, End: s.From}}
}

func (p *packedFile) now() totals {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return p.totals
}

// note takes account of an entry that lies between two offsets.
func (p *packedFile) note(e *entry, from, to int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var plain int64
	for i := range e.records {
		plain += int64(e.records[i].Size())
	}
	loose := plain / 2
	if e.frame != nil {
		loose = max(0, frameOverhead-frameOverhead*plain/usualFrame)
		if id, _ := pack.DictionaryOf(e.frame); !slices.Contains(p.dictionaries, id) {
			p.dictionaries = append(p.dictionaries, id)
		}
	}
	if p.fences.count == 0 || from >= p.fences.last.offset+fenceGap {
		p.fences.add(fence{e.records[0].Position, from})
		p.FenceBytes = int64(len(p.fences.steps))
	}
	p.Plain, p.Loose, p.End, p.EntriesEnd = p.Plain+plain, p.Loose+loose, e.end(), to
}

// noteAll takes account of some entries that have been written at an offset.
func (p *packedFile) noteAll(spare *entry, entries []byte, offset int64) {
	for len(entries) > 0 {
		size, _ := entrySize(entries)
		spare.open(entries[:size])
		p.note(spare, offset, offset+int64(size))
		entries, offset = entries[size:], offset+int64(size)
	}
}

// between returns the fences on either side of a position.
func (s *segment) between(at Position) (before, after fence) {
	p := s.packed
	p.mu.RLock()
	defer p.mu.RUnlock()
	return p.fences.between(at, fence{s.From, int64(segmentHeaderSize)}, fence{s.To, max(p.EntriesEnd, int64(segmentHeaderSize))})
}

// writeTrailer ends the file with its trailer, and does not flush it.
func (s *segment) writeTrailer() error {
	p := s.packed
	b := slices.Clone(p.fences.steps)
	for _, id := range p.dictionaries {
		b = append(b, id[:]...)
	}
	b, _ = binary.Append(b, binary.LittleEndian, p.totals) // its size is fixed
	b = binary.LittleEndian.AppendUint32(b, crc32.Checksum(b, castagnoli))
	if p.EntriesEnd == 0 {
		b = nil // an empty file needs none
	}
	if _, err := s.file.WriteAt(b, p.EntriesEnd); err != nil {
		return err
	}
	s.size.Store(p.EntriesEnd + int64(len(b)))
	err := s.file.Truncate(s.size.Load())
	p.finished = err == nil
	return err
}

// loadPacked reads the trailer or, if there is no sound one, the entries.
func (s *segment) loadPacked() error {
	if err := s.loadTrailer(); err != nil || s.packed.finished {
		return err
	}
	return s.scanEntries(int64(segmentHeaderSize), s.size.Load(), false, func(e *entry, from, to int64) error {
		s.packed.note(e, from, to)
		return nil
	})
}

func (s *segment) loadTrailer() error {
	totalsAt, last := s.size.Load()-totalsSize-4, make([]byte, totalsSize+4)
	if totalsAt < 0 {
		return nil
	} else if _, err := s.file.ReadAt(last, totalsAt); err != nil {
		return err
	}
	var t totals
	if _, err := binary.Decode(last, binary.LittleEndian, &t); err != nil || t.To != s.To || t.EntriesEnd <= 0 || t.EntriesEnd > totalsAt {
		return err
	}
	lists := make([]byte, totalsAt-t.EntriesEnd)
	if _, err := s.file.ReadAt(lists, t.EntriesEnd); err != nil {
		return err
	}
	sum := crc32.Update(crc32.Checksum(lists, castagnoli), castagnoli, last[:totalsSize])
	if sum != binary.LittleEndian.Uint32(last[totalsSize:]) || uint64(t.FenceBytes) > uint64(len(lists)) {
		return nil
	}
	p := &packedFile{finished: true, totals: t, fences: parseFences(lists[:t.FenceBytes])}
	for ids := lists[t.FenceBytes:]; len(ids) >= len(pack.DictionaryID{}); ids = ids[len(pack.DictionaryID{}):] {
		p.dictionaries = append(p.dictionaries, pack.DictionaryID(ids))
	}
	s.packed = p
	return nil
}

// scanEntries calls fn with each sound entry between two offsets, and its own. Unless they are to last, each takes the memory of the one before.
func (s *segment) scanEntries(offset, end int64, lasting bool, fn func(e *entry, from, to int64) error) error {
	in, e := newWindow(s), new(entry)
	defer in.close()
	for offset+entryHeaderSize < end {
		b, err := in.peek(offset, entryHeaderSize, end)
		if size, ok := entrySize(b); ok && offset+int64(size) <= end && s.has(entryPosition(b)) {
			b, err = in.peek(offset, size, end)
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		b = entryAt(b)
		if b != nil && lasting {
			b, e = slices.Clone(b), new(entry)
		}
		if b == nil || !e.open(b) {
			offset++
			continue
		}
		if err := fn(e, offset, offset+int64(len(b))); err != nil {
			return err
		}
		offset += int64(len(b))
	}
	return nil
}

// scanPacked is scanExcept for a packed file. Records that are Packed stay valid.
func (l *Log) scanPacked(s *segment, dead []Span, r Span, detail Detail, fn func(r Record, afterDamage bool) error) error {
	first, _ := s.between(r.From)
	reached, last, end := first.offset, first.position, s.packed.now().EntriesEnd
	var room []byte
	damaged := false
	err := s.scanEntries(reached, end, detail == Packed, func(e *entry, from, to int64) error {
		if from > reached {
			damaged = true
			if err := s.passOver(Span{last, e.records[0].Position}, reached, from); err != nil {
				return err
			}
		}
		reached, last, room = to, e.end(), room[:0]
		if detail == Packed {
			room = nil
		}
		for i := range e.records {
			at := e.records[i].Position
			if passTo(&dead, at) || !r.has(at) {
				continue
			}
			record, err := e.record(i, detail, l.dictionaries, &room)
			if errors.Is(err, ErrDamaged) {
				damaged, err = true, s.passOver(Span{at, e.records[i].End()}, to, to)
			} else if err == nil {
				err = fn(record, damaged)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil && reached < end {
		return s.passOver(Span{last, s.To}, reached, end)
	}
	return err
}
