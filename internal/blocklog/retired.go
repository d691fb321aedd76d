package blocklog

import (
	"context"
	"encoding/binary"
	"math"
	"path/filepath"
	"slices"
	"time"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/pack"
)

// retired is the dictionaries that may have text which must not outlast its claims. Pack frees every file of them. It never changes.
//
// Its file has the occasion, the waiting and then the ids. It needs no checksum: no record depends on it.
type retired struct {
	occasion
	// waiting are to join the ids.
	waiting, ids []pack.DictionaryID
}

// occasion has the last edition. So many dictionaries have been Waiting since the log had a Tally, until the Unix microsecond Due.
type occasion struct {
	Edition, Tally, Waiting uint64
	Due                     int64
}

const retiredName = "retired"

// mostRetired bounds those that are remembered beyond the ones in use, since a peer may still send frames that need one.
const mostRetired = 1024

func (l *Log) loadRetired() {
	var r retired
	stored, _ := disk.ReadFile(l.fs, filepath.Join(l.dir, retiredName))
	if n, err := binary.Decode(stored, binary.LittleEndian, &r.occasion); err == nil {
		r.ids = make([]pack.DictionaryID, (len(stored)-n)/len(pack.DictionaryID{}))
		_, _ = binary.Decode(stored[n:], binary.LittleEndian, r.ids) // it is long enough
		waiting := min(r.Waiting, uint64(len(r.ids)))
		r.waiting, r.ids = r.ids[:waiting], r.ids[waiting:]
	}
	l.retired.Store(&r)
}

func (l *Log) saveRetired(r *retired) error {
	r.Waiting = uint64(len(r.waiting))
	stored, _ := binary.Append(nil, binary.LittleEndian, r.occasion) // the sizes are fixed
	stored, _ = binary.Append(stored, binary.LittleEndian, slices.Concat(r.waiting, r.ids))
	err := disk.WriteAtomic(l.fs, filepath.Join(l.dir, retiredName), stored)
	if err == nil {
		l.retired.Store(r)
	}
	return err
}

func (l *Log) isRetired(id pack.DictionaryID) bool { return slices.Contains(l.retired.Load().ids, id) }

// RetireDictionaries has Pack replace all that the log has now by one that is made from the records which are not dropped.
// It does nothing if the last call that succeeded had the same edition. That of a new log is 0.
func (l *Log) RetireDictionaries(edition uint64) error {
	l.retiring.Lock()
	defer l.retiring.Unlock()
	r := *l.retired.Load()
	if r.Edition == edition {
		return nil
	}
	r.Edition, r.Tally, r.waiting = edition, l.Tally(), l.allDictionaries()
	return l.retireWaiting(r)
}

// RetireAfterDrop does the same, once a wait is over, for those that the log has at the first call after a drop. Neither a restart nor
// a later drop puts that off, and a clock that steps back adds at most two more waits.
//
// A log that has dropped nothing may have been filled after others had, and so have their dictionaries. The first call that says so counts as a drop.
func (l *Log) RetireAfterDrop(now time.Time, wait time.Duration, droppedElsewhere bool) error {
	tally := l.Tally()
	if tally == 0 && droppedElsewhere {
		tally = math.MaxUint64
	}
	l.retiring.Lock()
	defer l.retiring.Unlock()
	switch r := *l.retired.Load(); {
	case len(r.waiting) == 0 && tally != 0 && r.Tally != tally, r.Due > now.Add(2*wait).UnixMicro():
		r.Tally, r.waiting, r.Due = tally, l.allDictionaries(), now.Add(wait).UnixMicro()
		if len(r.waiting) > 0 {
			return l.saveRetired(&r)
		}
	case len(r.waiting) > 0 && r.Due <= now.UnixMicro():
		return l.retireWaiting(r)
	}
	return nil
}

func (l *Log) allDictionaries() []pack.DictionaryID {
	l.mu.Lock()
	ids := append(l.neededDictionaries(), l.current.Load().ID())
	l.mu.Unlock()
	if expected := l.dictionaries.expected.Load(); expected != nil {
		ids = append(ids, *expected)
	}
	return slices.DeleteFunc(ids, pack.DictionaryID.IsZero)
}

// retireWaiting needs retiring.
func (l *Log) retireWaiting(r retired) error {
	r.Due, r.waiting, r.ids = 0, nil, slices.Concat(r.waiting, r.ids[:min(len(r.ids), mostRetired)])
	return l.saveRetired(&r)
}

// leaveRetired sees to it that the current dictionary is not retired, and that the files which use any that is are worth packing. It needs rewriting.
func (l *Log) leaveRetired(ctx context.Context, pace Pace) error {
	was := l.retired.Load()
	if len(was.ids) == 0 {
		return nil
	}
	all := l.segments()
	if l.isRetired(l.current.Load().ID()) {
		pace.Widen()
		if err := l.renew(ctx, all[len(all)-1], nil); err != nil {
			return err
		} else if err := l.reinstate(l.current.Load().ID(), was); err != nil {
			return err
		}
	}
	l.mu.Lock()
	users := slices.DeleteFunc(slices.Clone(all), func(s *segment) bool {
		return s.packed == nil || !slices.ContainsFunc(s.packed.dictionaries, l.isRetired)
	})
	l.mu.Unlock()
	if len(users) > 0 && pace.Idle {
		if err := l.leaveTail(users[len(users)-1]); err != nil {
			return err
		}
	}
	if l.sweptFor == was && !slices.ContainsFunc(users, func(s *segment) bool { return !s.keepsDictionary || s.loose() <= s.size.Load()/worthPacking }) {
		return nil
	}
	l.sweptFor = was
	return l.sweepDictionaries()
}

// reinstate takes a dictionary that has been made since some were retired. If it is one of them, the records that stay gave all its text.
func (l *Log) reinstate(id pack.DictionaryID, since *retired) error {
	l.retiring.Lock()
	defer l.retiring.Unlock()
	if l.retired.Load() != since || !l.isRetired(id) {
		return nil
	}
	return l.saveRetired(&retired{since.occasion, since.waiting, slices.DeleteFunc(slices.Clone(since.ids), func(other pack.DictionaryID) bool { return other == id })})
}
