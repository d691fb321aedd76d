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
func (l *Log) Reclaim(ctx context.Context, sound func(Record) bool) error {
	l.rewriting.Lock()
	defer l.rewriting.Unlock()
	l.dropping.Lock()
	defer l.dropping.Unlock()
	if l.unsettled {
		return errUnsettled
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
			err = l.rewrite(worst, sound)
		}
		switch {
		case disk.IsFull(err):
			tooLarge[worst], full = true, err
		case err != nil:
			return err
		default:
			clear(tooLarge)
			full = nil
		}
	}
	if d := l.dropped.Load(); d != before {
		return errors.Join(full, l.writeDropped(droppedName, d))
	}
	return full
}

// errUnsettled follows a failure to put files in the place of others. Open sorts that out.
var errUnsettled = fmt.Errorf("%w: replacing a file of the log", ErrSync)

func (l *Log) live(s *segment) int64 { return max(s.size.Load()-l.dropped.Load().bytesIn(s.Span), 0) }

func (l *Log) mostWasteful(except map[*segment]bool) (worst *segment) {
	var worstShare, waste, size float64
	for _, s := range l.segments() {
		dead := float64(l.dropped.Load().bytesIn(s.Span))
		share := dead / float64(max(s.size.Load(), 1))
		waste, size = waste+dead, size+float64(s.size.Load())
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
func (l *Log) rewrite(s *segment, sound func(Record) bool) error {
	free, err := l.fs.Free(l.dir)
	if err != nil {
		return err
	}
	room, live := int64(free/4*3), l.live(s)
	if live > room && live > int64(segmentHeaderSize) && !s.isCompressedKept() {
		return l.rewriteInPieces(s, sound)
	}
	all := l.segments()
	last := slices.Index(all, s)
	first := last
	for ; first > 0 && all[first-1].kept; first-- {
		more := l.live(all[first-1])
		if more > 2*live || live+more > min(room, l.targetSize()) {
			break
		}
		live += more
	}
	inputs := all[first : last+1]
	return l.replace(inputs, Span{inputs[0].From, s.To}, sound)
}

// isCompressedKept is true of a file that cannot be cut short, and of whose survivors only a try tells the size.
func (s *segment) isCompressedKept() bool { return s.kept && s.compressed != nil }

// rewriteInPieces works down a segment from its end, cutting it short as it goes.
// It stops once the rest would fit at once.
func (l *Log) rewriteInPieces(s *segment, sound func(Record) bool) error {
	var survivors []Span
	err := l.scanLive(s, s.Span, func(r Record, _ bool) error {
		survivors = append(survivors, Span{r.Position, r.End()})
		return nil
	})
	for err == nil {
		var free uint64
		if free, err = l.fs.Free(l.dir); err != nil {
			break
		}
		n := len(survivors)
		for room := int64(free / 4 * 3); n > 0; n-- {
			if room -= int64(survivors[n-1].To-survivors[n-1].From) + positionSize; room < 0 {
				break
			}
		}
		if n == 0 {
			return l.replace([]*segment{s}, s.Span, sound)
		}
		cut := survivors[n-1].To
		if s.kept || cut.offset() >= s.size.Load() {
			return syscall.ENOSPC
		}
		err = l.replace([]*segment{s}, Span{cut, s.To}, sound)
		s, survivors = l.segmentAt(s.From), survivors[:n]
	}
	return err
}

// replace puts a kept file in the place of a range, which is some whole files or the end of one segment.
// It is compressed if any of them is, or it could take more room than they did.
func (l *Log) replace(inputs []*segment, r Span, sound func(Record) bool) error {
	var compressUpTo int64
	if slices.ContainsFunc(inputs, func(s *segment) bool { return s.compressed != nil }) {
		for _, s := range inputs {
			compressUpTo += 2 * s.size.Load() // a record is larger than its position and its fence
		}
	}
	kept, err := l.writeKept(r, compressUpTo, func(add func(Record) error) (err error) {
		for i := 0; i < len(inputs) && err == nil; i++ {
			err = l.scanLive(inputs[i], r, func(r Record, afterDamage bool) error {
				if afterDamage && !sound(r) {
					return nil
				}
				return add(r)
			})
		}
		return err
	})
	if err != nil {
		return err
	}
	if err := l.swap(inputs, r, kept); err != nil {
		l.unsettled = true
		return fmt.Errorf("%w: %v", errUnsettled, err)
	}
	rest := *l.dropped.Load()
	rest.spans = rest.without(r)
	l.dropped.Store(&rest)
	return nil
}

func (l *Log) swap(inputs []*segment, r Span, kept *segment) (err error) {
	var outputs []*segment
	if s := inputs[0]; r.From > s.From {
		rest := &segment{Span: s.Span, name: s.name, file: s.file, compressed: s.compressed}
		rest.endAt(r.From)
		outputs = append(outputs, rest)
	}
	if kept != nil {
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
	if r.From > inputs[0].From {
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
