package blocklog

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"

	"tallowreach.example/echomem/internal/disk"
)

const (
	// A file is rewritten once this share of it is dropped, or while it is the
	// worst and the dropped bytes are over mostWaste of the log.
	worthRewriting = 0.6
	mostWaste      = 0.05
)

// Reclaim takes back the room of dropped records, which nobody may be reading.
// It copies the survivors of one file at a time or, on a disk without room for
// those, a part of them. sound judges a record that follows damage.
// With a Mender it passes over a damaged file, so call it again once that is mended.
func (l *Log) Reclaim(ctx context.Context, sound func(Record) bool) error {
	l.rewriting.Lock()
	defer l.rewriting.Unlock()
	l.dropping.Lock()
	defer l.dropping.Unlock()
	if l.unsettled {
		return errUnsettled
	}
	if err := l.copyDropped(); err != nil {
		return err
	}
	before := l.dropped.Load()
	var full error
	tooLarge := map[*segment]bool{} // for the room that there was
	for worst := l.mostWasteful(tooLarge); worst != nil; worst = l.mostWasteful(tooLarge) {
		err := ctx.Err()
		if err == nil {
			err = l.leaveTail(worst)
		}
		if err == nil {
			err = l.rewrite(ctx, worst, sound)
		}
		switch {
		case errors.Is(err, errAwaitsMender):
		case disk.IsFull(err):
			tooLarge[worst], full = true, err
		case err != nil:
			return err
		default:
			clear(tooLarge)
			full = nil
		}
	}
	if l.dropped.Load() != before {
		return errors.Join(full, l.saveDropped())
	}
	return full
}

// errUnsettled follows a failure to put files in the place of others. Open sorts that out.
var errUnsettled = fmt.Errorf("%w: replacing a file of the log", ErrSync)

func (l *Log) livePlain(s *segment) int64 {
	return max(s.plainSize()-l.dropped.Load().BytesIn(s.Span), 0)
}

// live returns about the room that a copy of a file's survivors would take.
func (l *Log) live(s *segment) int64 { return l.livePlain(s) * s.size.Load() / max(s.plainSize(), 1) }

func (l *Log) mostWasteful(except map[*segment]bool) (worst *segment) {
	var worstShare, waste, size float64
	for _, s := range l.segments() {
		if l.awaitsMender(s) {
			continue
		}
		dead := float64(l.dropped.Load().BytesIn(s.Span))
		share := dead / float64(max(s.plainSize(), 1))
		waste, size = waste+dead, size+float64(s.plainSize())
		if share > worstShare && !except[s] {
			worst, worstShare = s, share
		}
	}
	if worstShare < worthRewriting && waste <= mostWaste*size {
		return nil
	}
	return worst
}

// leaveTail starts a new segment if s is being appended to.
func (l *Log) leaveTail(s *segment) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if s != l.tail {
		return nil
	}
	if err := l.cutTorn(); err != nil {
		return err
	}
	return l.roll()
}

// rewrite replaces a file, and any small kept files just before it, by one with their survivors.
func (l *Log) rewrite(ctx context.Context, s *segment, sound func(Record) bool) error {
	free, err := l.fs.Free(l.dir)
	if err != nil {
		return err
	}
	room := int64(free / 4 * 3)
	if live := l.live(s); live > room && live > int64(segmentHeaderSize) && !s.isCompressedKept() {
		return l.rewriteInPieces(ctx, s, sound)
	}
	inputs := l.withSmallBefore(s, room, l.live)
	err = l.replace(ctx, inputs, Span{inputs[0].From, s.To}, sound)
	if disk.IsFull(err) && l.packing.Load() { // only a try tells the size of packed survivors
		return l.rewriteInPieces(ctx, s, sound)
	}
	return err
}

// withSmallBefore returns a file, after the small kept or packed ones just before it that should become one with it.
func (l *Log) withSmallBefore(s *segment, room int64, sizeOf func(*segment) int64) []*segment {
	all, size := l.segments(), sizeOf(s)
	last := slices.Index(all, s)
	first := last
	for ; first > 0 && all[first-1].kept && !all[first-1].unpackable && !l.awaitsMender(all[first-1]); first-- {
		more := sizeOf(all[first-1])
		if more > 2*size || size+more > min(room, l.targetSize()) {
			break
		}
		size += more
	}
	return all[first : last+1]
}

// piece is survivors that end where their file can be cut, and the room that a copy of them takes.
type piece struct {
	end   Position
	bytes int64
}

func (l *Log) pieces(s *segment) (pieces []piece, err error) {
	if s.packed != nil {
		return l.packedPieces(s)
	}
	err = l.scanLive(s, s.Span, func(r Record, _ bool) error {
		pieces = append(pieces, piece{r.End(), int64(r.Size()) + positionSize})
		return nil
	})
	return pieces, err
}

// rewriteInPieces works down a file from its end, cutting it short as it goes.
// It stops once the rest would fit at once.
func (l *Log) rewriteInPieces(ctx context.Context, s *segment, sound func(Record) bool) error {
	survivors, err := l.pieces(s)
	if l.noteScan(s, false, err); l.awaitsMender(s) {
		return errAwaitsMender
	}
	for err == nil {
		var free uint64
		if free, err = l.fs.Free(l.dir); err != nil {
			break
		}
		n := len(survivors)
		for room := int64(free / 4 * 3); n > 0; n-- {
			if room -= survivors[n-1].bytes; room < 0 {
				break
			}
		}
		if n == 0 {
			return l.replace(ctx, []*segment{s}, s.Span, sound)
		}
		cut := survivors[n-1].end
		if s.kept && s.packed == nil || cut >= s.end() {
			return syscall.ENOSPC
		}
		err = l.replace(ctx, []*segment{s}, Span{cut, s.To}, sound)
		s, survivors = l.segmentAt(s.From), survivors[:n]
	}
	return err
}

// replace puts a file of survivors in the place of a range, which is some whole files or the end of one.
func (l *Log) replace(ctx context.Context, inputs []*segment, r Span, sound func(Record) bool) (err error) {
	survivors := func(add func(Record) error) (err error) {
		for i := 0; i < len(inputs) && err == nil; i++ {
			s := inputs[i]
			_, err = l.scanLasting(s, l.deadIn(s.overlap(r)), r, func(r Record, afterDamage bool) error {
				if afterDamage && (!r.unpack() || !sound(r)) {
					return nil
				}
				return add(r)
			})
			if l.awaitsMender(s) {
				return errAwaitsMender
			}
		}
		return err
	}
	var kept *segment
	if l.staysCompressed(inputs) {
		kept, err = l.writeKept(r, keptBound(inputs), survivors)
	} else {
		kept, err = l.writeFile(ctx, r, survivors)
	}
	if err != nil {
		return err
	} else if err := l.install(inputs, r, kept); err != nil {
		return err
	}
	rest := *l.dropped.Load()
	rest.spans = rest.without(r)
	l.dropped.Store(&rest)
	return nil
}

// writeFile is writePacked in a log that packs, and otherwise writeKept.
func (l *Log) writeFile(ctx context.Context, r Span, fill func(add func(Record) error) error) (*segment, error) {
	if l.packing.Load() {
		return l.writePacked(ctx, r, func() int { return 1 }, fill)
	}
	return l.writeKept(r, 0, fill)
}

// install is swap, and then deletes the dictionaries that only the inputs needed.
func (l *Log) install(inputs []*segment, r Span, kept *segment) error {
	if err := l.swap(inputs, r, kept); err != nil {
		l.unsettled = true
		return fmt.Errorf("%w: %v", errUnsettled, err)
	}
	if l.packing.Load() {
		_ = l.sweepDictionaries() // the next call tries again
	}
	return nil
}

func (l *Log) swap(inputs []*segment, r Span, kept *segment) (err error) {
	var outputs []*segment
	if s := inputs[0]; r.From > s.From && s.packed != nil {
		rest, err := cutPacked(s, r.From)
		if err != nil {
			return err
		}
		outputs = append(outputs, rest)
	} else if r.From > s.From {
		rest := &segment{Span: s.Span, name: s.name, file: s.file, compressed: s.compressed}
		rest.endAt(r.From)
		outputs = append(outputs, rest)
	}
	if kept != nil {
		if kept.packed != nil && r == inputs[0].Span && inputs[0].name == segmentName(r.From.segment()) && r == newSegment(r.From.segment()).Span {
			kept.name = inputs[0].name
		}
		outputs = append(outputs, kept)
		if err = l.fs.Rename(filepath.Join(l.dir, keptTemp), l.path(kept)); err == nil {
			err = l.fs.SyncDir(l.dir)
		}
		if err != nil {
			return errors.Join(err, kept.file.Close())
		}
	}
	l.mu.Lock()
	first := slices.Index(l.segments(), inputs[0])
	l.setSegments(slices.Replace(slices.Clone(l.segments()), first, first+len(inputs), outputs...))
	l.mu.Unlock()
	if r.From > inputs[0].From && inputs[0].packed != nil {
		return errors.Join(l.shortenPacked(inputs[0], outputs[0]), outputs[0].file.Sync())
	} else if r.From > inputs[0].From {
		return errors.Join(outputs[0].truncate(), outputs[0].file.Sync())
	}
	for _, s := range inputs {
		if kept == nil || s.name != kept.name {
			err = errors.Join(err, l.fs.Remove(l.path(s)))
		}
		err = errors.Join(err, s.file.Close())
	}
	return errors.Join(err, l.fs.SyncDir(l.dir))
}
