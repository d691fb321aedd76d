package blocklog

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"slices"
	"sync"
)

// Scan calls fn for each intact record in a span that is not dropped, and gap for the damage that it passes over.
// The payload is valid during the call only. afterDamage is
// true from the first damage to the next sure start of a record: such a record
// could be part of another's body, so its signature is not to be taken on trust.
func (l *Log) Scan(span Span, fn func(r Record, afterDamage bool) error, gap func(Gap) error) error {
	onward := func(r Record, afterDamage bool) error {
		span.From = r.End()
		return fn(r, afterDamage)
	}
	for {
		all := l.segments()
		i := slices.IndexFunc(all, func(s *segment) bool { return s.To > span.From })
		if i < 0 || span.From >= span.To {
			return nil
		}
		s := all[i]
		err := l.scanLive(l.watched(s, span, gap), span, onward)
		if (err == nil || errors.Is(err, fs.ErrClosed)) && l.segmentAt(s.From) != s {
			continue // another file has taken its place
		} else if err != nil {
			return err
		}
		span.From = s.To
	}
}

// watched returns a view of a file whose scans tell of each gap that reaches into a span, and may have had a record that is not dropped.
func (l *Log) watched(s *segment, within Span, gap func(Gap) error) *segment {
	view := s.pastErrors()
	view.onGap = func(span Span, from, to int64) error {
		shared := span.overlap(within)
		if shared.From >= shared.To || l.segmentAt(s.From) != s {
			return nil
		}
		s.damaged.Store(true)
		if l.dropped.Load().BytesIn(shared) == int64(shared.To-shared.From) {
			return nil
		}
		g, err := l.readGap(view, span, from, to)
		if g.Unread = l.refusal(s); err != nil || g.Unread != nil && !l.toMend {
			return errors.Join(err, g.Unread)
		}
		return gap(g)
	}
	return view
}

// passOver is told of the bytes between two offsets that a scan could not read, and the positions between which they lie.
func (s *segment) passOver(span Span, from, to int64) error {
	s.skipped.Store(true)
	if s.onGap == nil {
		return nil
	}
	return s.onGap(span, from, to)
}

// scanLive is Scan for one file, within a range. It parses no dropped part of a numbered segment.
func (l *Log) scanLive(s *segment, r Span, fn func(r Record, afterDamage bool) error) error {
	r = s.overlap(r)
	if r.From >= r.To {
		return nil
	}
	return l.scanExcept(s, l.deadIn(r), r, fn)
}

func (l *Log) deadIn(r Span) []Span { return slices.Collect(l.dropped.Load().within(r)) }

// passTo leaves out the spans that end by a position, and reports whether the next one has it.
func passTo(spans *[]Span, at Position) bool {
	for len(*spans) > 0 && (*spans)[0].To <= at {
		*spans = (*spans)[1:]
	}
	return len(*spans) > 0 && (*spans)[0].From <= at
}

// scanExcept goes over a range of the file, but for some spans within that.
func (l *Log) scanExcept(s *segment, dead []Span, r Span, fn func(r Record, afterDamage bool) error) error {
	if s.packed != nil {
		return l.scanPacked(s, dead, r, Unpacked, fn)
	} else if s.kept {
		from, _ := s.block(r.From)
		return s.scanFile(from, s.entriesEnd, func(record Record, _ int64, afterDamage bool) error {
			if passTo(&dead, record.Position) || record.Position < r.From || record.Position >= r.To {
				return nil
			}
			return fn(record, afterDamage)
		})
	}
	in := newWindow(s)
	defer in.close()
	offset := func(p Position) int64 { return min(int64(min(p, r.To)-s.From), s.size.Load()) }
	gap := func(i int) Span {
		if i < len(dead) {
			return dead[i]
		}
		return Span{r.To, r.To}
	}
	for i, reached := 0, 0; i <= len(dead); i++ {
		reached = max(reached, i)
		for reached < len(dead) && dead[reached].To-dead[reached].From < readThrough {
			reached++
		}
		in.wanted = offset(gap(reached).From)
		err := in.scan(offset(r.From), offset(gap(i).From), func(record Record, _ int64, afterDamage bool) error { return fn(record, afterDamage) })
		r.From = gap(i).To
		if err != nil {
			return err
		}
	}
	return nil
}

// Reading so many dropped bytes costs about as much as another call to the system.
const readThrough = 8 << 10

// window reads a file forwards.
type window struct {
	*segment
	room    *[]byte
	content []byte
	start   int64 // of content in the file
	wanted  int64 // how far it is worth reading ahead, beyond the scan in hand
}

var windowRooms = sync.Pool{New: func() any { return new(make([]byte, 128<<10)) }}

func newWindow(s *segment) *window {
	return &window{segment: s, room: windowRooms.Get().(*[]byte)}
}

func (w *window) close() { windowRooms.Put(w.room) }

// peek returns so many bytes from an offset, which is never below the last one. It may read on as far as end.
func (w *window) peek(offset int64, size int, end int64) ([]byte, error) {
	w.content, w.start = w.content[min(offset-w.start, int64(len(w.content))):], offset
	if len(w.content) < size {
		if len(*w.room) < size {
			*w.room = make([]byte, 2*size)
		}
		room := (*w.room)[:min(max(end, w.wanted)-offset, int64(len(*w.room)))]
		had := copy(room, w.content)
		n, err := w.file.ReadAt(room[had:], offset+int64(had))
		w.content = room[:had+n]
		if had+n < size {
			return nil, err
		}
	}
	return w.content[:size], nil
}

// scanFile calls fn for each intact record between two offsets, with the offset of its entry.
func (s *segment) scanFile(offset, end int64, fn func(r Record, offset int64, afterDamage bool) error) error {
	in := newWindow(s)
	defer in.close()
	return in.scan(offset, end, fn)
}

func (w *window) scan(offset, end int64, fn func(r Record, offset int64, afterDamage bool) error) error {
	s, offset := w.segment, max(offset, int64(segmentHeaderSize))
	prefix := 0
	if s.kept {
		prefix = positionSize
	}
	// The last sound record ended at this offset and position.
	reached, last := offset, s.From
	if !s.kept {
		last += Position(offset)
	}
	afterDamage := false
	for offset+int64(prefix+recordHeaderSize) < end {
		b, err := w.peek(offset, prefix+recordHeaderSize, end)
		if err == nil {
			if size, ok := recordSize(b[prefix:]); ok && offset+int64(prefix+size) <= end {
				b, err = w.peek(offset, prefix+size, end)
			}
		}
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		step, at := 1, s.From+Position(offset)
		if s.kept {
			at = Position(binary.LittleEndian.Uint64(b))
		}
		if r, ok := parseRecord(b[prefix:], at); ok && at >= s.From && at < s.To {
			if offset > reached {
				afterDamage, err = true, s.passOver(Span{last, at}, reached, offset)
			}
			if err == nil {
				err = fn(r, offset, afterDamage)
			}
			if err != nil {
				return err
			}
			step = prefix + r.Size()
			reached, last = offset+int64(step), r.End()
		}
		offset += int64(step)
	}
	switch {
	case reached >= end:
		return nil
	case !s.kept && end < s.size.Load():
		return s.passOver(Span{last, s.From + Position(end)}, reached, end)
	}
	return s.passOver(Span{last, s.To}, reached, end)
}
