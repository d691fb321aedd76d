package blocklog

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"tallowreach.example/echomem/internal/disk"
)

// The file of dropped records has a copy. Once some of them have been reclaimed, losing the list would bring back only the
// others: an observation, say, without the resolve that closed it.
//
// Invariant: no record is reclaimed while the copy is of an earlier drop. A disk with no room for a copy has none.
const droppedCopyName = "dropped-copy"

// ErrDropsLost means that neither file says which records have been dropped, though some have.
var ErrDropsLost = errors.New("the list of dropped claims is damaged, and has no sound copy")

// isLost reports whether a read's error says that a file is missing or damaged. Any other says nothing of the file.
func isLost(err error) bool { return errors.Is(err, fs.ErrNotExist) || IsUnreadable(err) }

func (l *Log) loadDropped() error {
	d, err := l.readDropped(droppedName)
	if first := err; isLost(first) {
		d, err = l.readDropped(droppedCopyName)
		if !errors.Is(first, fs.ErrNotExist) || !errors.Is(err, fs.ErrNotExist) {
			l.dropsDoubt = fmt.Errorf("%s: %w", filepath.Join(l.dir, droppedName), ErrDropsLost)
		}
		if isLost(err) {
			err = nil
		}
	}
	l.dropped.Store(d)
	return err
}

// DropsDoubt returns ErrDropsLost if Open could not read the list of dropped records, and reports whether it has taken the copy.
// That may be behind, since earlier releases drop without writing it. The caller must vouch for it, Restate the list, or give up.
func (l *Log) DropsDoubt() (fromCopy bool, doubt error) {
	return l.dropsDoubt != nil && !l.dropped.Load().isNone(), l.dropsDoubt
}

// Restate makes the list again, with a serial and a tally: of the records before end, all are dropped but those whose
// positions held gives. Call it straight after Open. MendDropped then writes it.
func (l *Log) Restate(serial, tally uint64, end Position, held func(Span) ([]Position, error)) error {
	d := &dropped{serial: serial, note: l.Note(), end: end, tally: tally}
	l.dropped.Store(new(dropped))
	var err error
	d.spans, err = gatherSpans(nil, func(add func(Span)) error {
		for _, s := range l.segments() {
			positions, err := held(s.Span)
			if err != nil {
				return err
			}
			var run Span
			err = l.Scan(s.overlap(Span{0, end}), func(r Record, afterDamage bool) error {
				if i, found := slices.BinarySearch(positions, r.Position); found || afterDamage && i < len(positions) && positions[i] < r.End() {
					return nil
				} else if r.Position != run.To {
					add(run)
					run.From = r.Position
				}
				run.To = r.End()
				return nil
			}, func(Gap) error { return nil })
			if err != nil {
				return err
			}
			add(run)
		}
		return nil
	})
	l.dropped.Store(d)
	return err
}

func (d *dropped) isNone() bool { return d.serial == 0 && len(d.note) == 0 }

// saveDropped writes both files. It needs dropping.
func (l *Log) saveDropped() error {
	if err := l.writeDropped(droppedName, l.dropped.Load()); err != nil {
		return err
	}
	return l.copyDropped()
}

// copyDropped brings the copy up to date, or else removes it. It needs dropping, and no room.
func (l *Log) copyDropped() error {
	d, path := l.dropped.Load(), filepath.Join(l.dir, droppedCopyName)
	if l.copied == d {
		return nil
	}
	const roomShare = 4 // the rest is for the reclaim
	content := d.encode()
	free, unknown := l.fs.Free(l.dir)
	if !d.isNone() && (unknown != nil || uint64(len(content)) <= free/roomShare) && disk.WriteAtomic(l.fs, path, content) == nil {
		l.copied = d
		return nil
	}
	if l.copied != nil && l.copied.sameDrop(d) {
		return nil
	}
	l.copied = nil
	return l.removeDurably(droppedCopyName)
}

// sameDrop reports whether two lists differ only in records that have been reclaimed.
func (d *dropped) sameDrop(other *dropped) bool {
	return d.serial == other.serial && d.tally == other.tally && slices.Equal(d.note, other.note)
}

func (l *Log) removeDurably(name string) error {
	if err := l.fs.Remove(filepath.Join(l.dir, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return l.fs.SyncDir(l.dir)
}

// MendDropped reads both files of dropped records, reports any that is damaged, and writes it again if the disk allows.
// A copy that is missing or behind is no damage: a crash, a full disk or an earlier release leaves that.
func (l *Log) MendDropped(report func(problem string)) error {
	l.dropping.Lock()
	defer l.dropping.Unlock()
	d := l.dropped.Load()
	if d.isNone() && l.dropsDoubt == nil || l.proposed != nil {
		return nil
	}
	_, firstErr := l.readDropped(droppedName)
	second, err := l.readDropped(droppedCopyName)
	if err != nil && !isLost(err) || firstErr != nil && !isLost(firstErr) {
		return errors.Join(slices.DeleteFunc([]error{firstErr, err}, isLost)...)
	}
	l.copied = nil
	if IsUnreadable(err) {
		report(filepath.Join(l.dir, droppedCopyName) + " is damaged")
	} else if err == nil && second.sameDrop(d) {
		l.copied = d
	}
	if firstErr != nil {
		report(filepath.Join(l.dir, droppedName) + " is missing or damaged")
		err = l.saveDropped()
	} else {
		err = l.copyDropped()
	}
	if disk.IsUnwritable(err) {
		return nil
	}
	return err
}

// forgetSpentDrops deletes a list that has no note, once Remove has taken every file that it bears on.
func (l *Log) forgetSpentDrops() error {
	l.dropping.Lock()
	defer l.dropping.Unlock()
	d := l.dropped.Load()
	if d.serial == 0 || len(d.note) > 0 || slices.ContainsFunc(l.segments(), func(s *segment) bool { return d.BytesIn(s.Span) > 0 }) {
		return nil
	} else if err := errors.Join(l.removeDurably(droppedCopyName), l.removeDurably(droppedName)); err != nil {
		return err
	}
	l.dropped.Store(new(dropped))
	return nil
}
