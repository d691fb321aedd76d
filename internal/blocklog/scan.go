package blocklog

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"slices"
)

// Scan calls fn for each intact record from a position on that is not dropped,
// passing over damage. The payload is valid during the call only. afterDamage is
// true from the first damage to the next sure start of a record: such a record
// could be part of another's body, so its signature is not to be taken on trust.
func (l *Log) Scan(from Position, fn func(r Record, afterDamage bool) error) error {
	for _, s := range l.segments() {
		if err := l.scanLive(s, Span{from, s.To}, fn); err != nil {
			return err
		}
	}
	return nil
}

// scanLive is Scan for one file, within a range. It reads no dropped part of a numbered segment.
func (l *Log) scanLive(s *segment, r Span, fn func(r Record, afterDamage bool) error) error {
	r = Span{max(r.From, s.From), min(r.To, s.To)}
	if r.From >= r.To {
		return nil
	}
	dead := l.dropped.Load().within(r)
	if s.kept {
		from, _ := s.block(r.From)
		return s.scanFile(from, s.entriesEnd, func(record Record, _ int64, afterDamage bool) error {
			for len(dead) > 0 && dead[0].To <= record.Position {
				dead = dead[1:]
			}
			if record.Position < r.From || record.Position >= r.To || len(dead) > 0 && dead[0].From <= record.Position {
				return nil
			}
			return fn(record, afterDamage)
		})
	}
	for _, gap := range append(slices.Clip(dead), Span{r.To, r.To}) {
		err := s.scanFile(int64(r.From-s.From), min(int64(gap.From-s.From), s.size.Load()), func(record Record, _ int64, afterDamage bool) error {
			return fn(record, afterDamage)
		})
		if r.From = gap.To; err != nil {
			return err
		}
	}
	return nil
}

// scanFile calls fn for each intact record between two offsets, with the offset of its entry.
func (s *segment) scanFile(offset, end int64, fn func(r Record, offset int64, afterDamage bool) error) error {
	offset = max(offset, int64(segmentHeaderSize))
	if offset >= end {
		return nil
	}
	prefix := 0
	if s.kept {
		prefix = positionSize
	}
	in := bufio.NewReaderSize(io.NewSectionReader(s.file, offset, end-offset), int(min(end-offset, int64(2*maxRecordSize))))
	afterDamage := false
	for offset+int64(prefix+recordHeaderSize) < end {
		b, err := in.Peek(prefix + recordHeaderSize)
		if err == nil {
			if size, ok := recordSize(b[prefix:]); ok && offset+int64(prefix+size) <= end {
				b, err = in.Peek(prefix + size)
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		step, at := 1, s.From+Position(offset)
		if s.kept {
			at = Position(binary.LittleEndian.Uint64(b))
		}
		if r, ok := parseRecord(b[prefix:], at); ok && at >= s.From && at < s.To {
			if err := fn(r, offset, afterDamage); err != nil {
				return err
			}
			step = prefix + r.Size()
		} else {
			afterDamage = true
		}
		_, _ = in.Discard(step) // peeked already
		offset += int64(step)
	}
	return nil
}
