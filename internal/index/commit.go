package index

import (
	"errors"
	"slices"
)

// frozenWrites is what one commit makes durable, by table and by column.
type frozenWrites struct {
	meta    []byte
	tables  [][]*memtable
	columns []frozenColumn
}

// Freeze marks the writes so far. The returned function makes them durable,
// atomically with meta; none of them reaches the disk before it is called. Call
// it outside the lock, and before any later Freeze's. If it fails or is never
// called, all stays readable and the next commit covers those writes too. A
// commit that failed may still take effect.
func (db *DB) Freeze(meta []byte) (commit func() error) {
	db.mu.Lock()
	defer db.mu.Unlock()
	db.epoch++
	s := &frozenWrites{meta: slices.Clone(meta)}
	for _, t := range db.tables {
		t.lastPuts = t.active.hashed
		if v := t.view.Load(); t.active.bytes > 0 {
			t.setView(append([]*memtable{t.active}, v.frozen...), v.runs)
			t.active = &memtable{}
		}
		s.tables = append(s.tables, t.view.Load().frozen)
	}
	for _, c := range db.columns {
		s.columns = append(s.columns, c.freeze())
	}
	return func() error { return db.commit(s) }
}

func (db *DB) commit(s *frozenWrites) error {
	db.mu.Lock()
	err, first := db.mergeErr, len(db.files) == 0
	db.mergeErr = nil
	db.mu.Unlock()
	if err == nil && first {
		err = db.fs.MkdirAll(db.dir)
	}
	if err != nil {
		return err
	}
	columns := make([]columnRecord, len(db.columns))
	for i, c := range db.columns {
		if columns[i], err = c.write(s.columns[i]); err != nil {
			return err
		}
	}
	runs, err := db.flush(s.tables)
	if err != nil {
		return err
	}
	db.install(s, runs, columns)
	if err := db.publish(); err != nil {
		return err
	}
	db.startMerges()
	return nil
}

// flush writes a run for each table that has frozen entries, and leaves nil for
// the others. The runs share one file, and so one fsync.
func (db *DB) flush(frozen [][]*memtable) ([]*run, error) {
	sources := make([][]cursor, len(frozen))
	for i, memtables := range frozen {
		for _, m := range memtables {
			sources[i] = append(sources[i], m.seek(nil))
		}
	}
	return db.writeRuns(db.tables, sources)
}

// writeRuns merges each table's sources into a run, all in one new file. A table
// without sources gets a nil run.
func (db *DB) writeRuns(tables []*Table, sources [][]cursor) ([]*run, error) {
	runs := make([]*run, len(tables))
	if len(slices.Concat(sources...)) == 0 {
		return runs, nil
	}
	records := make([]runRecord, len(tables))
	f, err := db.writeRunFile(func(out *fileWriter) (err error) {
		for i, t := range tables {
			if err == nil && len(sources[i]) > 0 {
				records[i], err = t.writeRun(out, sources[i])
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	for i, record := range records {
		if len(sources[i]) == 0 {
			continue
		}
		if runs[i], err = openRun(f, record); err != nil {
			return nil, errors.Join(err, db.discard(f))
		}
	}
	return runs, nil
}

// install replaces the frozen memtables by their runs. From here on any
// manifest includes this commit, whole.
func (db *DB) install(s *frozenWrites, runs []*run, columns []columnRecord) {
	db.mu.Lock()
	defer db.mu.Unlock()
	db.meta = s.meta
	for i, t := range db.tables {
		if runs[i] == nil {
			continue
		}
		v := t.view.Load()
		newer := slices.DeleteFunc(slices.Clone(v.frozen), func(m *memtable) bool {
			return slices.Contains(s.tables[i], m)
		})
		db.files[runs[i].File] = runs[i].file
		t.setView(newer, append([]*run{runs[i]}, v.runs...))
	}
	for i, c := range db.columns {
		c.committed = columns[i]
	}
	// The caller may keep the commit function, and with it s, for long.
	s.tables = nil
}
