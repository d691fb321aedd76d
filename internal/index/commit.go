package index

import (
	"context"
	"errors"
	"slices"
)

// Freeze marks the writes so far, and publishes them with the last Publish's
// value. The returned function makes them durable, atomically with meta; none of
// them reaches the disk before it is called. It may run beside the writer, but
// must end before any later Freeze's starts. If it fails or is never called, all
// stays readable and the next commit covers those writes too. A commit that
// failed may still take effect.
func (db *DB) Freeze(meta []byte) (commit func() error) {
	db.mu.Lock()
	v := db.edit()
	for i := range db.tables {
		db.tables[i].unflushed = 0
		if t, settled := &db.tables[i], &v.tables[i]; !t.active.empty() {
			frozen := t.active
			settled.memtables = append([]*memtable{&frozen}, settled.memtables[:settled.frozen]...)
			settled.frozen++
			t.active = frozen.successor()
		}
	}
	for i := range db.columns {
		db.columns[i].unflushed = 0
		db.columns[i].forget(db.committed[i].Written)
	}
	db.replace(v, &Snapshot{Value: db.current.Load().Value, tables: db.tables, columns: db.columns})
	s := &frozenWrites{slices.Clone(meta), make([][]*memtable, len(db.tables)), db.current.Load().columns}
	for i, t := range v.tables {
		s.tables[i] = t.memtables[:t.frozen]
	}
	db.mu.Unlock()
	db.endTurn()
	return func() error { return db.commit(s) }
}

// frozenWrites is what one commit makes durable, by table and by column.
type frozenWrites struct {
	meta    []byte
	tables  [][]*memtable
	columns []Column
}

func (db *DB) commit(s *frozenWrites) error {
	db.mu.Lock()
	err, first := db.mergeErr, len(db.files) == 0
	db.mergeErr = nil
	before, files := slices.Clone(db.committed), db.version().columns
	db.mu.Unlock()
	if err == nil && first {
		err = db.fs.MkdirAll(db.dir)
	}
	columns := make([]columnWrite, len(s.columns))
	for i := 0; i < len(columns) && err == nil; i++ {
		columns[i], err = s.columns[i].write(before[i], files[i])
	}
	var runs []*run
	if err == nil {
		runs, err = db.flush(s.tables)
	}
	if err != nil {
		return errors.Join(err, db.abandon(columns))
	}
	db.install(s, runs, columns)
	if err := db.writeManifest(); err != nil {
		return err
	}
	db.startMerges()
	return nil
}

// flush writes a run for each table that has frozen entries, and leaves nil for
// the others. The runs share one file, and so one fsync.
func (db *DB) flush(frozen [][]*memtable) ([]*run, error) {
	sources := make([]source, len(frozen))
	db.mu.Lock()
	tables := db.version().tables
	db.mu.Unlock()
	for i, memtables := range frozen {
		for _, m := range memtables {
			sources[i] = source{m.appendCursors(sources[i].cursors, nil), tables[i].runs}
		}
	}
	return db.writeRuns(db.open, sources, nil, db.geometry.young())
}

// writeRuns merges each table's sources into a run, all in one new file. A table
// gets a nil run if it has no entries but dead ones. sift may be nil.
func (db *DB) writeRuns(ctx context.Context, sources []source, sift Sifter, g geometry) ([]*run, error) {
	runs := make([]*run, len(sources))
	if !slices.ContainsFunc(sources, func(s source) bool { return len(s.cursors) > 0 }) {
		return runs, nil
	}
	records := make([]runRecord, len(sources))
	f, err := db.writeRunFile(func(out *fileWriter) (err error) {
		for i := range sources {
			if err == nil && len(sources[i].cursors) > 0 {
				records[i], err = db.writeRun(ctx, out, db.specs[i], sources[i], sift, g)
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if f.size() == 0 {
		return runs, db.discard(f)
	}
	for i, record := range records {
		if record.Size == 0 {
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
func (db *DB) install(s *frozenWrites, runs []*run, columns []columnWrite) {
	db.mu.Lock()
	defer db.mu.Unlock()
	db.meta = s.meta
	v := db.edit()
	for i, r := range runs {
		if r == nil {
			continue
		}
		t := &v.tables[i]
		t.frozen = slices.Index(t.memtables, s.tables[i][0])
		t.memtables = slices.Clone(t.memtables[:t.frozen])
		if db.specs[i].Lookups {
			newest := *s.tables[i][0]
			newest.order = nil
			t.memtables = append(t.memtables, &newest)
		}
		db.files[r.File], t.runs = r.file, append([]*run{r}, t.runs...)
	}
	for i, w := range columns {
		db.committed[i] = w.state
		for f, content := range w.written {
			f.written.Store(content)
		}
		if w.fresh {
			db.files[w.last.file.number], v.columns[i] = w.last.file, append(slices.Clip(v.columns[i]), w.last)
		}
		v.columns[i] = withoutDropped(v.columns[i], w.state)
	}
	db.replace(v, db.current.Load())
	// The caller may keep the commit function, and with it s, for long.
	s.tables, s.columns = nil, nil
}
