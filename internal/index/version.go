package index

import (
	"slices"
	"sync/atomic"
)

// version is all of an index but the writer's newest memory. It never changes:
// Freeze, commits and merges replace it.
type version struct {
	tables  []settledTable
	columns [][]columnFile // of each column, in order
	// refs counts readers, and the DB itself while this is its version. Until it
	// falls to 0, the version holds a reference to each of its files.
	refs atomic.Int32
}

// settledTable is a table's part of a version. Both lists are newest first.
type settledTable struct {
	// The first frozen memtables are newer than every run. Any others are copies
	// of the newest entries in the runs, which spare Get the disk.
	memtables []*memtable
	frozen    int
	runs      []*run
}

func (v *version) eachFile(fn func(*file)) {
	for i := range v.tables {
		for _, r := range v.tables[i].runs {
			fn(r.file)
		}
	}
	for _, files := range v.columns {
		for _, f := range files {
			fn(f.file)
		}
	}
}

// retain fails if the version has been replaced, and released by all.
func (v *version) retain() bool {
	for refs := v.refs.Load(); refs > 0; refs = v.refs.Load() {
		if v.refs.CompareAndSwap(refs, refs+1) {
			return true
		}
	}
	return false
}

func (v *version) release() {
	if v.refs.Add(-1) == 0 {
		v.eachFile((*file).release)
	}
}

// version returns the newest version. It needs db.mu.
func (db *DB) version() *version { return db.current.Load().version }

// edit returns a copy of the newest version, to be changed and then given to replace. It needs db.mu.
func (db *DB) edit() *version {
	v := db.version()
	return &version{tables: slices.Clone(v.tables), columns: slices.Clone(v.columns)}
}

// replace makes v the newest version, beneath the newest memory of s. It needs db.mu.
func (db *DB) replace(v *version, s *Snapshot) {
	v.refs.Store(1)
	v.eachFile((*file).retain)
	if old := db.current.Swap(newSnapshot(v, s.Value, s.tables, s.columns)); old != nil {
		old.Release()
	}
}

// writerVersion returns the version that the writer reads, which it holds until its next Publish.
func (db *DB) writerVersion() *version {
	if db.held == nil {
		db.held = db.Snapshot().version
	}
	return db.held
}
