package blocklog

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"path/filepath"
	"slices"

	"tallowreach.example/echomem/internal/disk"
)

// The file of dropped records is a header like a segment's, varints, and a CRC-32C of all that. The varints are the
// serial, the length of the note with the note after it, the log's end, and then each span's distance from the one before
// and its length. A last span of no length has the tally for its distance; releases that kept no tally pass over it.
// In version 1 the note is one varint, and stands for that number in 8 bytes, big-endian.
// The next such file waits beside it until the caller has committed to it.
const droppedName, proposedName = "dropped", "dropped.next"

const droppedVersion = 2

// dropped is the records that no longer count, but whose room has yet to be taken back. It never changes.
type dropped struct {
	serial uint64
	note   []byte
	end    Position // of the log when it was written
	tally  uint64
	spans
}

// Note returns the note of the last proposal that was adopted.
func (l *Log) Note() []byte { return l.dropped.Load().note }

// Serial names the latest drop that took records, or is 0 if there has been none.
func (l *Log) Serial() uint64 { return l.dropped.Load().serial }

// Tally returns that of the last proposal that was adopted, or 0 if a release wrote it that kept none.
func (l *Log) Tally() uint64 { return l.dropped.Load().tally }

// EndAtDrop returns where the log ended when records were last dropped.
func (l *Log) EndAtDrop() Position { return l.dropped.Load().end }

// Propose is the first half of taking records out of the log, all or none, and returns the Serial that is to be. Fill names them. It changes
// nothing until Adopt or, after a crash, Settle. So a caller can commit a state of its own in between, and have both or neither. Do not Reclaim meanwhile.
// The note, and the caller's tally of all that it has dropped, change together with the records.
//
// Scan no longer finds dropped records, but they can be read until Reclaim. Other records keep their positions.
func (l *Log) Propose(fill func(add func(Span)) error, note []byte, tally uint64) (serial uint64, err error) {
	l.dropping.Lock()
	defer l.dropping.Unlock()
	d, err := l.with(fill, note)
	if err == nil {
		d.tally = tally
		err = l.writeDropped(proposedName, d)
	}
	if err != nil {
		return 0, err
	}
	l.proposed = d
	return d.serial, nil
}

// Adopt is the second half. It needs no room, and may be repeated after an error.
func (l *Log) Adopt() error {
	l.dropping.Lock()
	defer l.dropping.Unlock()
	if l.proposed != nil {
		if err := l.fs.Rename(filepath.Join(l.dir, proposedName), filepath.Join(l.dir, droppedName)); err != nil {
			return err
		}
		l.dropped.Store(l.proposed)
		l.proposed = nil
	}
	if err := l.fs.SyncDir(l.dir); err != nil {
		return err
	}
	return l.copyDropped()
}

// Settle adopts what was proposed before a crash, if it has this serial. Call it straight after Open.
func (l *Log) Settle(serial uint64) error {
	if serial == l.Serial() {
		return nil
	}
	d, err := l.readDropped(proposedName)
	if isLost(err) {
		return nil
	} else if err != nil || d.serial != serial || serial == 0 {
		return err
	}
	l.dropped.Store(d)
	l.proposed, l.lastNumber = d, max(l.lastNumber, d.end.segment())
	if err := l.Adopt(); !disk.IsUnwritable(err) {
		return err
	}
	return nil
}

// with returns the dropped records and some more, once the log is flushed beyond them.
func (l *Log) with(fill func(add func(Span)) error, note []byte) (*dropped, error) {
	old := l.dropped.Load()
	all, err := gatherSpans(old.spans, fill)
	if err != nil || all.BytesIn(everywhere) == old.BytesIn(everywhere) {
		return &dropped{serial: old.serial, note: note, end: old.end, spans: old.spans}, err
	}
	_, end := l.tailAndEnd()
	return &dropped{serial: rand.Uint64() | 1, note: note, end: end, spans: all}, l.Sync()
}

func (l *Log) writeDropped(name string, d *dropped) error {
	return disk.WriteAtomic(l.fs, filepath.Join(l.dir, name), d.encode())
}

func (d *dropped) encode() []byte {
	b := binary.AppendUvarint(binary.AppendUvarint(header(droppedVersion), d.serial), uint64(len(d.note)))
	b = binary.AppendUvarint(append(b, d.note...), uint64(d.end))
	var last Position
	for s := range d.within(everywhere) {
		b, last = binary.AppendUvarint(binary.AppendUvarint(b, uint64(s.From-last)), uint64(s.To-s.From)), s.To
	}
	b = binary.AppendUvarint(binary.AppendUvarint(b, d.tally), 0)
	return binary.LittleEndian.AppendUint32(b, crc32.Checksum(b, castagnoli))
}

// readDropped gives an error that isLost passes for a file that is missing or damaged.
func (l *Log) readDropped(name string) (*dropped, error) {
	d := new(dropped)
	b, err := disk.ReadFile(l.fs, filepath.Join(l.dir, name))
	if err != nil {
		return d, err
	}
	end := len(b) - 4
	if end < segmentHeaderSize || crc32.Checksum(b[:end], castagnoli) != binary.LittleEndian.Uint32(b[end:]) {
		return d, ErrDamaged
	}
	first := checkVersion(b, 1) == nil
	if err := checkVersion(b, droppedVersion); err != nil && !first {
		return d, fmt.Errorf("%s: %w", filepath.Join(l.dir, name), err)
	}
	b = b[segmentHeaderSize:end]
	next := func() uint64 {
		n, size := binary.Uvarint(b)
		b = b[max(size, min(1, len(b))):]
		return n
	}
	d.serial = next()
	n := next()
	if first {
		d.note = binary.BigEndian.AppendUint64(nil, n)
	} else {
		n = min(n, uint64(len(b)))
		d.note, b = slices.Clone(b[:n]), b[n:]
	}
	d.end = Position(next())
	d.spans, err = gatherSpans(nil, func(add func(Span)) error {
		for last := Position(0); len(b) > 0; {
			distance := next()
			from := last + Position(distance)
			last = from + Position(next())
			if last == from {
				d.tally = distance
			}
			add(Span{from, last})
		}
		return nil
	})
	return d, err
}
