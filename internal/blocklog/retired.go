package blocklog

import (
	"context"
	"encoding/binary"
	"path/filepath"
	"slices"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/pack"
)

// retired is the dictionaries that may have text which must not outlast its claims. Pack frees every file of them. It never changes.
//
// Its file has the edition and then the ids. It needs no checksum: no record depends on it.
type retired struct {
	edition uint64
	ids     []pack.DictionaryID
}

const retiredName = "retired"

// mostRetired bounds those that are remembered beyond the ones in use, since a peer may still send frames that need one.
const mostRetired = 1024

func (l *Log) loadRetired() {
	var r retired
	if stored, _ := disk.ReadFile(l.fs, filepath.Join(l.dir, retiredName)); len(stored) >= 8 {
		r = retired{binary.LittleEndian.Uint64(stored), make([]pack.DictionaryID, (len(stored)-8)/len(pack.DictionaryID{}))}
		_, _ = binary.Decode(stored[8:], binary.LittleEndian, r.ids) // it is long enough
	}
	l.retired.Store(&r)
}

func (l *Log) saveRetired(r *retired) error {
	stored, _ := binary.Append(binary.LittleEndian.AppendUint64(nil, r.edition), binary.LittleEndian, r.ids) // the sizes are fixed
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
	was := l.retired.Load()
	if was.edition == edition {
		return nil
	}
	l.mu.Lock()
	ids := append(l.neededDictionaries(), l.current.Load().ID())
	l.mu.Unlock()
	if expected := l.dictionaries.expected.Load(); expected != nil {
		ids = append(ids, *expected)
	}
	ids = append(ids, was.ids[:min(len(was.ids), mostRetired)]...)
	return l.saveRetired(&retired{edition, slices.DeleteFunc(ids, pack.DictionaryID.IsZero)})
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
	return l.saveRetired(&retired{since.edition, slices.DeleteFunc(slices.Clone(since.ids), func(other pack.DictionaryID) bool { return other == id })})
}
