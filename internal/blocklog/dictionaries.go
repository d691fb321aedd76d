package blocklog

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/pack"
)

// A dictionary is in two files, named by its id and these, from before the first frame that needs it until the last has gone.
var dictionarySuffixes = [...]string{".dictionary", ".dictionary-copy"}

// dictionaryMemory is about what those of 200 million claims take.
const dictionaryMemory = 80 << 20

// dictionaries is those of a log, on the disk and in memory. It is safe for concurrent use.
type dictionaries struct {
	fs  disk.FS
	dir string

	mu     sync.Mutex
	cached []*pack.Dictionary // the last used is last

	loading sync.Mutex // so that readers which miss together load once

	saving sync.Mutex // held to write or remove files, and to change saved
	saved  sync.Map   // has the ids of those that are durable

	expected atomic.Pointer[pack.DictionaryID] // put, and not yet used
}

// recall returns a dictionary from memory. If it is not there, it keeps and returns the one given, which may be nil.
func (all *dictionaries) recall(id pack.DictionaryID, d *pack.Dictionary) *pack.Dictionary {
	all.mu.Lock()
	defer all.mu.Unlock()
	if i := slices.IndexFunc(all.cached, func(d *pack.Dictionary) bool { return d.ID() == id }); i >= 0 {
		d = all.cached[i]
		all.cached = append(slices.Delete(all.cached, i, i+1), d)
	} else if d != nil {
		oldest := len(all.cached)
		for memory := d.Memory(); oldest > 0 && memory < dictionaryMemory; oldest-- {
			memory += all.cached[oldest-1].Memory()
		}
		all.cached = append(slices.Delete(all.cached, 0, oldest), d)
	}
	return d
}

func (all *dictionaries) path(id pack.DictionaryID, suffix string) string {
	return filepath.Join(all.dir, id.String()+suffix)
}

// get returns nil if both files are missing or damaged.
func (all *dictionaries) get(id pack.DictionaryID) (_ *pack.Dictionary, unread error) {
	if d := all.recall(id, nil); d != nil {
		return d, nil
	}
	all.loading.Lock()
	defer all.loading.Unlock()
	if d := all.recall(id, nil); d != nil {
		return d, nil
	}
	for _, suffix := range dictionarySuffixes {
		stored, err := disk.ReadFile(all.fs, all.path(id, suffix))
		if err == nil {
			if d, _ := pack.ParseDictionary(stored); d.ID() == id {
				return all.recall(id, d), nil
			}
		} else if !errors.Is(err, fs.ErrNotExist) {
			unread = err
		}
	}
	return nil, unread
}

// save makes a dictionary durable, unless this process has already. Then it does not wait for the saving of another.
func (all *dictionaries) save(d *pack.Dictionary) error {
	if _, saved := all.saved.Load(d.ID()); saved {
		return nil
	}
	all.saving.Lock()
	defer all.saving.Unlock()
	err := all.write(all.recall(d.ID(), d), func(string) {})
	if err == nil {
		all.saved.Store(d.ID(), nil)
	}
	return err
}

// write writes each of a dictionary's files that is not as it should be. It needs saving.
func (all *dictionaries) write(d *pack.Dictionary, wrong func(path string)) error {
	for _, suffix := range dictionarySuffixes {
		path := all.path(d.ID(), suffix)
		if stored, _ := disk.ReadFile(all.fs, path); bytes.Equal(stored, d.Bytes()) {
			continue
		}
		wrong(path)
		if err := disk.WriteAtomic(all.fs, path, d.Bytes()); err != nil {
			return err
		}
	}
	return all.fs.SyncDir(all.dir) // an earlier try may have failed at this
}

// Dictionary returns the one with an id, or nil if the log does not have it.
func (l *Log) Dictionary(id pack.DictionaryID) (*pack.Dictionary, error) {
	return l.dictionaries.get(id)
}

// PutDictionary saves one that frames will soon need, so that Append need not wait for that. If none comes, it stays until the next is put.
func (l *Log) PutDictionary(d *pack.Dictionary) error {
	l.dictionaries.expected.Store(new(d.ID()))
	return l.dictionaries.save(d)
}

// noteUse makes a dictionary the current one when it is first appended with, unless it is older. It needs mu.
func (l *Log) noteUse(d *pack.Dictionary) {
	if id := l.dictionaries.expected.Load(); id != nil && *id == d.ID() {
		l.dictionaries.expected.CompareAndSwap(id, nil)
	}
	if !l.used[d.ID()] && d.NewerThan(l.current.Load()) && !l.isRetired(d.ID()) {
		l.useDictionary(d)
	}
	l.used[d.ID()] = true
}

// neededDictionaries returns those that the files need, in order of first use. It needs mu.
func (l *Log) neededDictionaries() (ids []pack.DictionaryID) {
	for _, s := range l.segments() {
		if s.packed == nil {
			continue
		}
		for _, id := range s.packed.dictionaries {
			if !slices.Contains(ids, id) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// MendDictionaries reports each file of a dictionary that is missing or damaged, and writes it again from the other.
func (l *Log) MendDictionaries(report func(problem string)) error {
	l.rewriting.Lock()
	defer l.rewriting.Unlock()
	l.mu.Lock()
	ids := l.neededDictionaries()
	l.mu.Unlock()
	for _, id := range ids {
		d, err := l.dictionaries.get(id)
		if d != nil {
			l.dictionaries.saving.Lock()
			err = l.dictionaries.write(d, func(path string) { report(path + " is missing or damaged") })
			l.dictionaries.saving.Unlock()
		}
		if err != nil {
			return err
		}
	}
	names, err := l.fs.List(l.dir)
	for _, name := range names {
		suffix := filepath.Ext(name)
		id, _ := hex.DecodeString(strings.TrimSuffix(name, suffix))
		if err == nil && len(id) == len(pack.DictionaryID{}) && slices.Contains(dictionarySuffixes[:], suffix) && !slices.Contains(ids, pack.DictionaryID(id)) {
			err = l.mendUnused(pack.DictionaryID(id), filepath.Join(l.dir, name), report)
		}
	}
	return err
}

// mendUnused looks at a file of a dictionary that no frame has needed. If it is damaged and has no sound copy, it is deleted.
func (l *Log) mendUnused(id pack.DictionaryID, path string, report func(problem string)) error {
	if stored, _ := disk.ReadFile(l.fs, path); pack.IDOf(stored) == id {
		return nil
	}
	report(path + " is damaged")
	l.mu.Lock() // or an Append might begin to use it
	defer l.mu.Unlock()
	all := l.dictionaries
	all.saving.Lock()
	defer all.saving.Unlock()
	d, err := all.get(id)
	if d != nil {
		return all.write(d, func(string) {})
	} else if err != nil || slices.Contains(l.neededDictionaries(), id) {
		return err
	}
	all.saved.Delete(id)
	return l.fs.Remove(path)
}

// leastUse is the bytes of frames that are worth an old dictionary's room and memory.
const leastUse = 6 << 20

// littleUsed returns the dictionaries whose claims should be packed again with the current one, if the disk has room for that.
func (l *Log) littleUsed() map[pack.DictionaryID]bool {
	current := l.current.Load()
	if free, err := l.fs.Free(l.dir); err != nil || free < 2*leastUse || current == nil {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	all, use, little := l.segments(), map[pack.DictionaryID]int64{}, map[pack.DictionaryID]bool{}
	for i, s := range all {
		if s.packed == nil {
			continue
		}
		for _, id := range s.packed.dictionaries {
			use[id] += s.size.Load() / int64(len(s.packed.dictionaries))
			little[id] = use[id] < leastUse && id != current.ID() && i < len(all)-2 // peers may still use one of the last files'
			little[id] = little[id] || l.isRetired(id) && !l.isRetired(current.ID())
		}
	}
	return little
}

// sweepDictionaries deletes those that no file needs, and has Pack see to the files that keep little used ones. It needs rewriting.
func (l *Log) sweepDictionaries() error {
	if slices.ContainsFunc(l.segments(), l.awaitsMender) {
		return nil // which ones its damage needs is not known
	}
	names, err := l.fs.List(l.dir)
	little := l.littleUsed()
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.segments() {
		if p := s.packed; p != nil && slices.ContainsFunc(p.dictionaries, func(id pack.DictionaryID) bool { return little[id] }) {
			p.mu.Lock()
			p.Loose = max(p.Loose, s.size.Load()/worthPacking+1)
			p.mu.Unlock()
			s.keepsDictionary = true
		}
	}
	all, needed := l.dictionaries, l.neededDictionaries()
	all.saving.Lock()
	defer all.saving.Unlock()
	if id := all.expected.Load(); id != nil && !l.isRetired(*id) {
		needed = append(needed, *id)
	}
	all.mu.Lock()
	all.cached = slices.DeleteFunc(all.cached, func(d *pack.Dictionary) bool {
		return !slices.Contains(needed, d.ID()) && d.ID() != l.current.Load().ID()
	})
	all.mu.Unlock()
	for id := range all.saved.Range {
		if !slices.Contains(needed, id.(pack.DictionaryID)) {
			all.saved.Delete(id)
		}
	}
	for _, name := range names {
		stem, _, isDictionary := strings.Cut(name, dictionarySuffixes[0])
		if isDictionary && !slices.ContainsFunc(needed, func(id pack.DictionaryID) bool { return id.String() == stem }) {
			if failure := l.fs.Remove(filepath.Join(l.dir, name)); !errors.Is(failure, fs.ErrNotExist) {
				err = errors.Join(err, failure)
			}
		}
	}
	return err
}
