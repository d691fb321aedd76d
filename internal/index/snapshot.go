package index

import "slices"

// Snapshot is the index as one Publish left it. Reading it takes no lock that
// the writer waits for, and it is safe for concurrent use.
type Snapshot struct {
	// Value is what was given to that Publish.
	Value any

	version *version
	tables  []Table
	columns []Column
}

func newSnapshot(v *version, value any, tables []Table, columns []Column) *Snapshot {
	s := &Snapshot{value, v, slices.Clone(tables), slices.Clone(columns)}
	for i := range s.tables {
		s.tables[i].version = v
	}
	for i := range s.columns {
		s.columns[i].version, s.columns[i].carried = v, &s.tables[len(s.tables)-1]
	}
	return s
}

// Publish shows the writes so far to later snapshots, together with a value.
func (db *DB) Publish(value any) {
	db.mu.Lock()
	db.current.Store(newSnapshot(db.version(), value, db.tables, db.columns))
	db.mu.Unlock()
	db.endTurn()
}

func (db *DB) endTurn() {
	for i := range db.tables {
		db.tables[i].published = len(db.tables[i].active.arena)
	}
	db.Rest()
}

// Rest lets go of the files that the writer has read since it last published.
func (db *DB) Rest() {
	if db.held != nil {
		db.held.release()
		db.held = nil
	}
}

// Value returns what was given to the last Publish. Anyone may call it.
func (db *DB) Value() any { return db.current.Load().Value }

// Snapshot returns the newest snapshot. Release it soon: it keeps merged runs on disk.
func (db *DB) Snapshot() *Snapshot {
	for {
		if s := db.current.Load(); s.version.retain() {
			return s
		}
	}
}

// Table returns a table that was named to Open.
func (s *Snapshot) Table(name string) *Table { return tableNamed(s.tables, name) }

// Column returns a column that was named to Open.
func (s *Snapshot) Column(name string) *Column { return columnNamed(s.columns, name) }

// Release ends one caller's use of the snapshot, and of its tables and columns.
func (s *Snapshot) Release() { s.version.release() }

func tableNamed(tables []Table, name string) *Table {
	for i := range tables {
		if tables[i].spec.Name == name {
			return &tables[i]
		}
	}
	panic("index: no table " + name)
}

func columnNamed(columns []Column, name string) *Column {
	for i := range columns {
		if columns[i].spec.Name == name {
			return &columns[i]
		}
	}
	panic("index: no column " + name)
}
