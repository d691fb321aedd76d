package index

// Snapshot is the index as the last Freeze left it. It is read without the
// caller's lock, so that slow reads need not hold up the writer. What it says
// was true as its Epoch began; Table.Changed tells whether it still is.
type Snapshot struct{ db *DB }

// Snapshot needs no lock. Release the result soon: it keeps merged runs on disk.
func (db *DB) Snapshot() Snapshot {
	db.mu.Lock()
	defer db.mu.Unlock()
	twin := &DB{cache: db.cache, epoch: db.epoch}
	for _, t := range db.tables {
		table := &Table{db: twin, spec: t.spec, active: &memtable{}}
		table.view.Store(t.acquire())
		twin.tables = append(twin.tables, table)
	}
	for _, c := range db.columns {
		column := &Column{db: twin, name: c.name, recent: c.frozen.bytes, firstRecent: c.frozen.firstPage}
		column.file.Store(c.file.Load())
		twin.columns = append(twin.columns, column)
	}
	return Snapshot{twin}
}

// Table returns a table, which must not be written to.
func (s Snapshot) Table(name string) *Table { return s.db.Table(name) }

// Column returns a column, which must not be written to.
func (s Snapshot) Column(name string) *Column { return s.db.Column(name) }

// Epoch returns the epoch in which the snapshot was taken.
func (s Snapshot) Epoch() Epoch { return s.db.epoch }

// Release ends the snapshot, and with it its tables and columns.
func (s Snapshot) Release() {
	for _, t := range s.db.tables {
		t.view.Load().release()
	}
}
