package blocklog

import (
	"context"
	"errors"
	"slices"
)

const (
	// A file is packed again if that would gain this share of it.
	worthPacking = 32
	// The tail of an idle log is ended early if packing it would gain so many bytes, and this share of the log.
	leastTailGain, tailGainShare = leastSample / 2, 512
)

// StartPacking makes the log write packed files from now on, which no release before feature level 3 can read.
func (l *Log) StartPacking() { l.packing.Store(true) }

// Pace says how Pack shares the processors.
type Pace struct {
	// Idle says that nothing has been appended for a while.
	Idle bool
	// LeastGain puts off packing until the files that are worth it would together gain so many bytes.
	LeastGain int64
	// Workers says, as often as it is asked, on how many goroutines to pack.
	Workers func() int
	// Widen is called before a dictionary is made, which keeps a processor for long.
	Widen func()
}

// Pack does the next piece of a packing log's upkeep, and reports whether there was any. It renews the dictionary, or
// replaces one file that has plain records or small frames. Readers and Append need not stop. It leaves alone a
// file that is damaged, or whose packed copy would take half of the free room.
func (l *Log) Pack(ctx context.Context, pace Pace) (found bool, err error) {
	l.rewriting.Lock()
	defer l.rewriting.Unlock()
	all := l.segments()
	if !l.packing.Load() || l.unsettled || len(all) == 0 {
		return false, nil
	} else if err := l.leaveRetired(ctx, pace); err != nil {
		return false, err
	}
	s, room, err := l.loosest(pace)
	switch {
	case err != nil:
		return false, err
	case s == nil && l.renewalDue(0):
		s = all[len(all)-1]
		fallthrough
	case s != nil && l.renewalDue(2*s.loose()):
		pace.Widen()
		if err := l.renew(ctx, s, l.current.Load()); err != nil || !l.worthPacking(s, pace.Idle) || s.packedSize() > room {
			return false, err
		}
	}
	if s == nil || l.current.Load() == nil {
		return false, nil
	} else if err := l.leaveTail(s); err != nil {
		return false, err
	}
	inputs := l.withSmallBefore(s, room, (*segment).packedSize)
	return true, l.packFiles(ctx, inputs, pace)
}

// Loose returns about how many bytes packing all the files would gain.
func (l *Log) Loose() (bytes int64) {
	for _, s := range l.segments() {
		bytes += s.loose()
	}
	return bytes
}

// loose returns about how many bytes packing the file would gain.
func (s *segment) loose() int64 {
	if s.packed != nil {
		return s.packed.now().Loose
	}
	return s.size.Load() / 2
}

func (s *segment) packedSize() int64 { return s.size.Load() - s.loose() }

func (l *Log) worthPacking(s *segment, idle bool) bool {
	loose := s.loose()
	if loose <= s.size.Load()/worthPacking || s.unpackable {
		return false
	}
	tail, _ := l.tailAndEnd()
	return s != tail || idle && loose >= max(leastTailGain, l.Bytes()/tailGainShare)
}

// loosest returns the first file that is worth packing and fits the room for that, or nil.
func (l *Log) loosest(pace Pace) (_ *segment, room int64, err error) {
	var worth []*segment
	var gain int64
	for _, s := range l.segments() {
		if l.worthPacking(s, pace.Idle) {
			worth, gain = append(worth, s), gain+s.loose()
		}
	}
	for _, s := range worth {
		if gain < pace.LeastGain && !s.keepsDictionary {
			continue
		} else if free, err := l.fs.Free(l.dir); err != nil || s.packedSize() <= int64(free/2) {
			return s, int64(free / 2), err
		}
	}
	return nil, 0, nil
}

var errUnpackable = errors.New("a damaged file is not packed")

// packFiles keeps the dropped records too, which can be read until Reclaim.
func (l *Log) packFiles(ctx context.Context, inputs []*segment, pace Pace) error {
	last := inputs[len(inputs)-1]
	r := Span{inputs[0].From, last.To}
	packed, err := l.writePacked(ctx, r, pace.Workers, func(add func(Record) error) error {
		for _, s := range inputs {
			damaged, err := l.scanLasting(s, nil, r, func(r Record, _ bool) error { return add(r) })
			if err != nil {
				return err
			} else if damaged {
				s.unpackable = true
				return errUnpackable
			}
		}
		return nil
	})
	switch {
	case errors.Is(err, errUnpackable):
		return nil
	case err != nil:
		last.unpackable = errors.Is(err, errMiswritten)
		return err
	}
	return l.install(inputs, r, packed)
}

// scanLasting is scanExcept with records that are Packed, and stay valid. It also reports whether it met damage.
func (l *Log) scanLasting(s *segment, dead []Span, r Span, fn func(r Record, afterDamage bool) error) (damaged bool, err error) {
	var refused error // by fn, which says nothing of this file
	take := func(r Record, afterDamage bool) error {
		if s.packed == nil {
			r.Payload = slices.Clone(r.Payload)
		}
		refused = fn(r, afterDamage)
		return refused
	}
	s.skipped.Store(false)
	switch {
	case s.unread != nil:
		err = s.unread
	case s.packed != nil:
		err = l.scanPacked(s, dead, r, Packed, take)
	default:
		err = l.scanExcept(s, dead, s.overlap(r), take)
	}
	if refused == nil {
		l.noteScan(s, s.skipped.Load(), err)
	}
	return s.skipped.Load(), err
}

// packedPieces returns the entries of a packed file, as pieces to rewrite.
func (l *Log) packedPieces(s *segment) (pieces []piece, err error) {
	dead := l.deadIn(s.Span)
	err = s.scanEntries(int64(segmentHeaderSize), s.packed.EntriesEnd, false, func(e *entry, from, to int64) error {
		p, whole := piece{end: e.end()}, true
		for _, r := range e.records {
			switch {
			case passTo(&dead, r.Position):
				whole = false
			case r.Code == nil:
				p.bytes += to - from
			case r.Code.Leans() > 0 && !whole:
				p.bytes += int64(r.Size())
			default:
				p.bytes += int64(len(r.Code.Bytes()) + RecordOverhead)
			}
		}
		if p.bytes > 0 {
			pieces = append(pieces, p)
		}
		return nil
	})
	return pieces, err
}

// cutPacked returns a packed file as it will be without its entries from a position on. Its file follows with shortenPacked.
func cutPacked(s *segment, at Position) (*segment, error) {
	rest := newPackedSegment(Span{s.From, at})
	_, after := s.between(at)
	rest.file = s.file
	rest.size.Store(after.offset)
	return rest, rest.loadPacked()
}

// shortenPacked first gives the file its narrower name, since under the wider one it stands for what is cut off too.
func (l *Log) shortenPacked(whole, rest *segment) error {
	if err := l.fs.Rename(l.path(whole), l.path(rest)); err != nil {
		return err
	} else if err := l.fs.SyncDir(l.dir); err != nil {
		return err
	}
	return rest.writeTrailer()
}
