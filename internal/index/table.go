package index

import (
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// Table is a sorted map from keys of up to 1,100 bytes to values.
type Table struct {
	db     *DB
	name   string
	prefix byte
	active *memtable
	// frozen is newest first. A memtable leaves it only once Pebble holds its
	// entries, so a reader looks here before it looks in Pebble.
	frozen atomic.Pointer[[]*memtable]
}

// Put copies an entry into the table. The last write to a key wins.
func (t *Table) Put(key, value []byte) { t.active.put(key, value) }

// Get appends the key's value to buf[:0].
func (t *Table) Get(key, buf []byte) (value []byte, ok bool, err error) {
	if value, ok := t.active.get(key); ok {
		return append(buf[:0], value...), true, nil
	}
	for _, m := range *t.frozen.Load() {
		if value, ok := m.get(key); ok {
			return append(buf[:0], value...), true, nil
		}
	}
	return t.db.get(t.qualify(key), buf)
}

// Scan calls fn for each entry in [from, to), in order, until it returns false.
// A nil to means no end. The slices are valid only during the call to fn, which
// may read the index but not write to it.
func (t *Table) Scan(from, to []byte, fn func(key, value []byte) bool) error {
	cursors := []cursor{t.active.seek(from)}
	for _, m := range *t.frozen.Load() {
		cursors = append(cursors, m.seek(from))
	}
	iter, err := t.db.pebble.NewIter(&pebble.IterOptions{LowerBound: t.qualify(from), UpperBound: []byte{t.prefix + 1}})
	if err != nil {
		return translate(err)
	}
	err = mergeCursors(append(cursors, &pebbleCursor{iter: iter}), to, fn)
	return errors.Join(err, translate(iter.Close()))
}

func (t *Table) qualify(key []byte) []byte {
	return append(append(make([]byte, 0, 1+len(key)), t.prefix), key...)
}

// addTo adds the newest value of each key in memtables to batch, in order.
func (t *Table) addTo(batch *pebble.Batch, memtables []*memtable) (err error) {
	var cursors []cursor
	for _, m := range memtables {
		cursors = append(cursors, m.seek(nil))
	}
	qualified := []byte{t.prefix}
	mergeErr := mergeCursors(cursors, nil, func(key, value []byte) bool {
		qualified = append(qualified[:1], key...)
		err = batch.Set(qualified, value, nil)
		return err == nil
	})
	return errors.Join(err, mergeErr)
}

type pebbleCursor struct {
	iter    *pebble.Iterator
	started bool
}

func (c *pebbleCursor) next() (key, value []byte, ok bool, err error) {
	if c.started {
		ok = c.iter.Next()
	} else {
		ok, c.started = c.iter.First(), true
	}
	if !ok {
		return nil, nil, false, translate(c.iter.Error())
	}
	value, err = c.iter.ValueAndErr()
	return c.iter.Key()[1:], value, err == nil, translate(err)
}
