package blocklog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sort"

	"tallowreach.example/echomem/internal/disk"
)

// The file of dropped records is a segment's header, varints, and a CRC-32C of
// all that. The varints are the serial, the horizon, the log's end, and then each span's
// distance from the one before and its length.
const droppedName = "dropped"

// Span is whole records, from a position up to another.
type Span struct{ From, To Position }

// dropped is the records that no longer count, but whose room has yet to be taken back. It never changes.
type dropped struct {
	serial, horizon uint64
	end             Position // of the log when it was written
	spans           []Span   // ascending
}

// Horizon returns the greatest number that has been given to Drop.
func (l *Log) Horizon() uint64 { return l.dropped.Load().horizon }

// Serial names the latest Drop that took records, or is 0 if there has been none.
func (l *Log) Serial() uint64 { return l.dropped.Load().serial }

// Drop durably takes records out of the log, all or none. Scan no longer finds
// them, but they can be read until Reclaim. Other records keep their positions.
// After an error, the drop may yet show when the log is opened again.
func (l *Log) Drop(spans []Span, horizon uint64) error {
	l.dropping.Lock()
	defer l.dropping.Unlock()
	old := l.dropped.Load()
	if horizon = max(horizon, old.horizon); len(spans) == 0 {
		return l.saveDropped(&dropped{old.serial, horizon, old.end, old.spans})
	}
	_, end := l.tailAndEnd()
	if err := l.Sync(); err != nil {
		return err
	}
	all := slices.Concat(old.spans, spans)
	slices.SortFunc(all, func(a, b Span) int { return cmp.Compare(a.From, b.From) })
	joined := all[:0]
	for _, s := range all {
		if n := len(joined); n > 0 && s.From <= joined[n-1].To {
			joined[n-1].To = max(joined[n-1].To, s.To)
		} else {
			joined = append(joined, s)
		}
	}
	return l.saveDropped(&dropped{rand.Uint64() | 1, horizon, end, joined})
}

func (l *Log) saveDropped(d *dropped) error {
	b := binary.AppendUvarint(binary.AppendUvarint(segmentHeader(), d.serial), d.horizon)
	b = binary.AppendUvarint(b, uint64(d.end))
	var last Position
	for _, s := range d.spans {
		b, last = binary.AppendUvarint(binary.AppendUvarint(b, uint64(s.From-last)), uint64(s.To-s.From)), s.To
	}
	b = binary.LittleEndian.AppendUint32(b, crc32.Checksum(b, castagnoli))
	if err := disk.WriteAtomic(l.fs, filepath.Join(l.dir, droppedName), b); err != nil {
		return err
	}
	l.dropped.Store(d)
	return nil
}

// loadDropped takes a damaged file for none: the records in it come back, which loses nothing.
func (l *Log) loadDropped() error {
	d := new(dropped)
	l.dropped.Store(d)
	b, err := disk.ReadFile(l.fs, filepath.Join(l.dir, droppedName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	end := len(b) - 4
	if end < segmentHeaderSize || crc32.Checksum(b[:end], castagnoli) != binary.LittleEndian.Uint32(b[end:]) {
		return nil
	}
	if err := checkVersion(b); err != nil {
		return fmt.Errorf("%s: %w", filepath.Join(l.dir, droppedName), err)
	}
	b = b[segmentHeaderSize:end]
	next := func() uint64 {
		n, size := binary.Uvarint(b)
		b = b[max(size, min(1, len(b))):]
		return n
	}
	d.serial, d.horizon, d.end = next(), next(), Position(next())
	for last := Position(0); len(b) > 0; {
		from := last + Position(next())
		last = from + Position(next())
		d.spans = append(d.spans, Span{from, last})
	}
	return nil
}

// within returns the spans that reach into a range.
func (d *dropped) within(r Span) []Span {
	first := sort.Search(len(d.spans), func(i int) bool { return d.spans[i].To > r.From })
	rest := d.spans[first:]
	return rest[:sort.Search(len(rest), func(i int) bool { return rest[i].From >= r.To })]
}

func (d *dropped) bytesIn(r Span) (n int64) {
	for _, s := range d.within(r) {
		n += int64(min(s.To, r.To) - max(s.From, r.From))
	}
	return n
}

// without returns d less the spans in a range.
func (d *dropped) without(r Span) *dropped {
	rest := &dropped{serial: d.serial, horizon: d.horizon, end: d.end}
	for _, s := range d.spans {
		for _, part := range [...]Span{{s.From, min(s.To, r.From)}, {max(s.From, r.To), s.To}} {
			if part.From < part.To {
				rest.spans = append(rest.spans, part)
			}
		}
	}
	return rest
}
