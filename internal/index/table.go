package index

import (
	"bytes"
	"fmt"
)

// MaxKey is the greatest length of a key.
const MaxKey = 4096

// Table is a sorted map of byte strings. A DB's table is the writer's, and shows
// each write at once. A Snapshot's never changes, and must not be written to.
type Table struct {
	db     *DB
	number int
	spec   *TableSpec
	active memtable
	// version is nil in the writer's table, which uses the DB's.
	version *version
	// published is the length of the active arena that snapshots may see.
	published int
	unflushed int
	mapped    bool // see Snapshot.Mapped
}

func (t *Table) settled() *settledTable {
	if t.version != nil {
		return &t.version.tables[t.number]
	}
	return &t.db.writerVersion().tables[t.number]
}

// Put copies an entry into the table. The last write to a key wins. It panics if
// the key is longer than MaxKey.
func (t *Table) Put(key, value []byte) {
	t.reserve(key, value)
	if t.spec.Lookups {
		t.active.putHashed(key, value, tagOf(hashKey(key)), t.published)
	} else {
		t.active.put(key, value, 0)
	}
}

func (t *Table) reserve(key, value []byte) {
	if len(key) > MaxKey {
		panic(fmt.Sprintf("index: a key of %d bytes for table %s", len(key), t.spec.Name))
	}
	size := entryHeader + len(key) + len(value)
	t.active.reserve(size)
	t.unflushed += size + entryOverhead
}

// Prefetch starts to load the memory that a Get or Put of key will look at first.
// Called for each key of a batch beforehand, it lets their cache misses overlap.
func (t *Table) Prefetch(key []byte) { t.active.prefetch(tagOf(hashKey(key))) }

// Get appends the key's value to buf[:0].
func (t *Table) Get(key, buf []byte) (value []byte, ok bool, err error) {
	if !t.spec.Lookups {
		return t.getByScan(key, buf)
	}
	head, hash := headOf(key), hashKey(key)
	tag := tagOf(hash)
	if value, ok := t.active.get(key, head, tag); ok {
		return append(buf[:0], value...), true, nil
	}
	settled := t.settled()
	for _, m := range settled.memtables {
		if value, ok := m.get(key, head, tag); ok {
			return append(buf[:0], value...), true, nil
		}
	}
	for _, r := range settled.runs {
		if !r.spans(head) {
			continue
		}
		if p := &r.parts[r.bounds.floor(key, head)]; p.mayHold(hash) {
			if value, ok, err = t.search(r, p, key, head, buf); ok || err != nil {
				return value, ok, err
			}
		}
	}
	return nil, false, nil
}

// search appends to buf[:0] the value of a key that belongs in a part of a run.
func (t *Table) search(r *run, p *part, key []byte, head uint64, buf []byte) (value []byte, ok bool, err error) {
	block, err := r.blockFor(p, key, head)
	if err != nil {
		return nil, false, err
	}
	return t.searchBlock(r, p, block, key, buf)
}

func (t *Table) searchBlock(r *run, p *part, block extent, key, buf []byte) (value []byte, ok bool, err error) {
	err = t.db.cache.with(r.file, block, t.mapped, func(block []byte) error {
		reader := blockReader{block: block}
		if _, ok = reader.seek(key); ok && r.Numbered {
			value = reader.appendNumbered(buf[:0])
		} else if ok {
			value = append(buf[:0], reader.value()...)
		}
		return reader.err()
	})
	if err == nil && !ok {
		err = r.noteMiss(p)
	}
	return value, ok, err
}

// getByScan copies its arguments, so that Get's can stay on the caller's stack.
func (t *Table) getByScan(key, buf []byte) (value []byte, ok bool, err error) {
	var found []byte
	above := append(bytes.Clone(key), 0)
	err = t.Scan(above[:len(key)], above, func(_, value []byte) bool {
		found, ok = bytes.Clone(value), true
		return false
	})
	return append(buf[:0], found...), ok, err
}

// Scan calls fn for each entry in [from, to), in order, until it returns false.
// A nil to means no end. The slices are valid only during the call to fn, which
// may read the index but not write to it.
func (t *Table) Scan(from, to []byte, fn func(key, value []byte) bool) error {
	return t.scan(nil, from, to, fn)
}

// ScanGroup is Scan, but needs an end, and reads only the runs that may have an entry of a
// group there. It gives all of that group's entries. Of others it may give any, with outdated values.
func (t *Table) ScanGroup(group uint64, from, to []byte, fn func(key, value []byte) bool) error {
	return t.scan(new(hashGroup(group)), from, to, fn)
}

func (t *Table) scan(groupHash *uint64, from, to []byte, fn func(key, value []byte) bool) (err error) {
	settled := t.settled()
	cursors := t.active.appendCursors(make([]cursor, 0, 8), from)
	for _, m := range settled.memtables[:settled.frozen] {
		cursors = m.appendCursors(cursors, from)
	}
	for _, r := range settled.runs {
		wanted := r.overlaps(from, to)
		if wanted && groupHash != nil {
			if wanted, err = r.mayHoldGroup(*groupHash, from, to); err != nil {
				return err
			}
		}
		if wanted {
			c := r.seek(t.db.cache, from)
			c.mapped = t.mapped
			cursors = append(cursors, c)
		}
	}
	return mergeCursors(cursors, to, fn)
}
