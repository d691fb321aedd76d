package index

import (
	"fmt"
	"sync/atomic"
)

// MaxKey is the greatest length of a key.
const MaxKey = 4096

// Table is a sorted map of byte strings, from which nothing is ever deleted.
type Table struct {
	db     *DB
	spec   TableSpec
	active *memtable
	// lastPuts is the keys of the epoch before this one.
	lastPuts hashIndex
	view     atomic.Pointer[view]
}

// view is all of a table but its active memtable. It never changes: Freeze,
// commits and merges replace it. Both lists are newest first, and every frozen
// memtable is newer than every run.
type view struct {
	frozen []*memtable
	runs   []*run
	// refs counts readers, and the table itself while this is its view. Until
	// it falls to 0, the view holds a reference to each run's file.
	refs atomic.Int32
}

func newTable(db *DB, spec TableSpec) *Table {
	t := &Table{db: db, spec: spec, active: &memtable{}}
	t.setView(nil, nil)
	return t
}

// setView needs DB.mu, unless the table is still being opened.
func (t *Table) setView(frozen []*memtable, runs []*run) {
	v := &view{frozen: frozen, runs: runs}
	v.refs.Store(1)
	for _, r := range runs {
		r.file.retain()
	}
	if old := t.view.Swap(v); old != nil {
		old.release()
	}
}

// acquire returns the current view, whose files stay open until its release.
func (t *Table) acquire() *view {
	for {
		v := t.view.Load()
		if refs := v.refs.Load(); refs > 0 && v.refs.CompareAndSwap(refs, refs+1) {
			return v
		}
	}
}

func (v *view) release() {
	if v.refs.Add(-1) == 0 {
		for _, r := range v.runs {
			r.file.release()
		}
	}
}

// Put copies an entry into the table. The last write to a key wins. It panics if
// the key is longer than MaxKey.
func (t *Table) Put(key, value []byte) {
	if len(key) > MaxKey {
		panic(fmt.Sprintf("index: a key of %d bytes for table %s", len(key), t.spec.Name))
	}
	if t.spec.Lookups {
		t.active.putHashed(key, value)
	} else {
		t.active.put(key, value)
	}
}

// Changed reports whether key may have been put since it was read in an epoch.
// It looks at memory alone, and so costs less than reading the key again.
func (t *Table) Changed(key []byte, since Epoch) bool {
	if since == 0 || since+1 < t.db.epoch {
		return true
	}
	if since < t.db.epoch && (!t.spec.Lookups || t.lastPuts.mayHold(tagOf(key))) {
		return true
	}
	_, put := t.active.get(key)
	return put
}

// Get appends the key's value to buf[:0].
func (t *Table) Get(key, buf []byte) (value []byte, ok bool, err error) {
	if value, ok := t.active.get(key); ok {
		return append(buf[:0], value...), true, nil
	}
	v := t.acquire()
	defer v.release()
	for _, m := range v.frozen {
		if value, ok := m.get(key); ok {
			return append(buf[:0], value...), true, nil
		}
	}
	head, hash := headOf(key), hashKey(key)
	for _, r := range v.runs {
		if head < r.firstHead || head > r.lastHead {
			continue
		}
		if value, ok, err = r.get(t.db.cache, key, head, hash, buf); ok || err != nil {
			return value, ok, err
		}
	}
	return nil, false, nil
}

// Scan calls fn for each entry in [from, to), in order, until it returns false.
// A nil to means no end. The slices are valid only during the call to fn, which
// may read the index but not write to it.
func (t *Table) Scan(from, to []byte, fn func(key, value []byte) bool) error {
	v := t.acquire()
	defer v.release()
	cursors := append(make([]cursor, 0, 8), t.active.seek(from))
	for _, m := range v.frozen {
		cursors = append(cursors, m.seek(from))
	}
	for _, r := range v.runs {
		if r.overlaps(from, to) {
			cursors = append(cursors, r.seek(t.db.cache, from))
		}
	}
	return mergeCursors(cursors, to, fn)
}
