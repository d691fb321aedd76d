// Package index keeps the store's rebuildable indexes in Pebble: sorted tables
// and append-only columns. There is no write-ahead log. Writes wait in memory
// until a commit makes them durable, all together with the caller's record of
// what they cover.
//
// The caller holds one read-write lock. Put, Append and Freeze need it for
// writing; Get, Scan, ReadAt, Len and Unflushed need it in either mode.
package index

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"tallowreach.example/echomem/internal/disk"
)

// ErrCorrupt means that the index is damaged or of another format. Delete its
// folder and rebuild it.
var ErrCorrupt = errors.New("index is corrupt")

// Pebble keys start with a table's number, counted from 1, or with 0 for these.
var (
	metaKey   = []byte("\x00meta")
	schemaKey = []byte("\x00schema")
)

// TableSpec describes a table.
type TableSpec struct {
	Name string
	// Lookups says that Get is hot, often for absent keys.
	Lookups bool
}

// DB is a set of tables and columns that are committed together.
type DB struct {
	pebble  *pebble.DB
	schema  string
	tables  []*Table
	columns map[string]*Column
	meta    atomic.Pointer[[]byte]
	// failures carries the errors of Pebble's background work.
	failures chan error
	// mu guards changes to the tables' lists of frozen memtables.
	mu sync.Mutex
}

// Open returns the index in dir as of its last commit, or an empty one.
func Open(fs disk.FS, dir string, tables []TableSpec, columns []string) (*DB, error) {
	db := &DB{
		schema:   fmt.Sprint("version 1 ", tables, columns),
		columns:  map[string]*Column{},
		failures: make(chan error, 1),
	}
	var err error
	if db.pebble, err = pebble.Open(dir, db.options(fs)); err != nil {
		return nil, translate(err)
	}
	if err := db.load(tables, columns); err != nil {
		return nil, errors.Join(err, db.pebble.Close())
	}
	return db, nil
}

func (db *DB) options(fs disk.FS) *pebble.Options {
	options := &pebble.Options{
		FS:                         pebbleFS{fs},
		FormatMajorVersion:         pebble.FormatNewest,
		DisableWAL:                 true,
		DisableTableStats:          true,
		CacheSize:                  256 << 20,
		MemTableSize:               4 << 20,
		L0CompactionThreshold:      8,
		L0StopWritesThreshold:      1000,
		MaxOpenFiles:               4000,
		CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
		Logger:                     quietLogger{},
		EventListener: &pebble.EventListener{
			DataCorruption: func(pebble.DataCorruptionInfo) {}, // the read returns it
			BackgroundError: func(err error) {
				select {
				case db.failures <- err:
				default:
				}
			},
		},
	}
	options.Experimental.ReadSamplingMultiplier = -1
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	for i := range options.Levels {
		options.Levels[i].FilterPolicy = bloom.FilterPolicy(10)
	}
	return options
}

func (db *DB) load(tables []TableSpec, columns []string) error {
	schema, found, err := db.get(schemaKey, nil)
	if err != nil {
		return err
	}
	if found && string(schema) != db.schema {
		return fmt.Errorf("%w: its format is %q, not %q", ErrCorrupt, schema, db.schema)
	}
	meta, _, err := db.get(metaKey, nil)
	if err != nil {
		return err
	}
	db.meta.Store(&meta)
	for _, spec := range tables {
		db.addTable(spec.Name)
	}
	for _, name := range columns {
		if db.columns[name], err = openColumn(db.addTable("column " + name)); err != nil {
			return err
		}
	}
	return nil
}

func (db *DB) addTable(name string) *Table {
	t := &Table{db: db, name: name, prefix: byte(len(db.tables) + 1), active: &memtable{}}
	t.frozen.Store(new([]*memtable))
	db.tables = append(db.tables, t)
	return t
}

// Table returns a table that was named to Open.
func (db *DB) Table(name string) *Table {
	return db.tables[slices.IndexFunc(db.tables, func(t *Table) bool { return t.name == name })]
}

// Column returns a column that was named to Open.
func (db *DB) Column(name string) *Column { return db.columns[name] }

// Meta returns the meta of the last commit. It is empty in a new index.
func (db *DB) Meta() []byte { return *db.meta.Load() }

// Unflushed returns the memory taken by writes since the last Freeze.
func (db *DB) Unflushed() int {
	total := 0
	for _, t := range db.tables {
		total += t.active.bytes
	}
	return total
}

// DiskBytes returns the size of the index's files.
func (db *DB) DiskBytes() int64 { return int64(db.pebble.Metrics().DiskSpaceUsage()) }

// Freeze marks the writes so far. The returned function makes them durable,
// atomically with meta; nothing reaches the disk before it is called. Call it
// outside the lock, and before the next Freeze. If it fails or is never called,
// all stays readable and the next commit covers those writes too.
func (db *DB) Freeze(meta []byte) (commit func() error) {
	for _, c := range db.columns {
		c.saveTail()
	}
	db.mu.Lock()
	defer db.mu.Unlock()
	frozen := make([][]*memtable, len(db.tables))
	for i, t := range db.tables {
		frozen[i] = append([]*memtable{t.active}, *t.frozen.Load()...)
		t.frozen.Store(&frozen[i])
		t.active = &memtable{}
	}
	meta = slices.Clone(meta)
	return func() error { return db.commit(frozen, meta) }
}

// commit writes one batch, which Pebble flushes whole or not at all.
func (db *DB) commit(frozen [][]*memtable, meta []byte) error {
	batch := db.pebble.NewBatch()
	err := errors.Join(batch.Set(metaKey, meta, nil), batch.Set(schemaKey, []byte(db.schema), nil))
	for i, t := range db.tables {
		err = errors.Join(err, t.addTo(batch, frozen[i]))
	}
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	if err := errors.Join(err, batch.Close()); err != nil {
		return err
	}
	db.mu.Lock()
	for i, t := range db.tables {
		newer := slices.DeleteFunc(slices.Clone(*t.frozen.Load()), func(m *memtable) bool {
			return slices.Contains(frozen[i], m)
		})
		t.frozen.Store(&newer)
	}
	db.mu.Unlock()
	if err := db.flush(); err != nil {
		return err
	}
	db.meta.Store(&meta)
	return nil
}

// flush waits for Pebble's flush or its first failure; Pebble itself retries
// for ever.
func (db *DB) flush() error {
	done, err := db.pebble.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-done:
		return nil
	case err := <-db.failures:
		return translate(err)
	}
}

// Check reads every entry on disk, and so every data block's checksum. It needs
// no lock.
func (db *DB) Check(ctx context.Context) error {
	iter, err := db.pebble.NewIter(nil)
	if err != nil {
		return translate(err)
	}
	for ok := iter.First(); ok && ctx.Err() == nil; {
		ok = iter.Next()
	}
	return errors.Join(translate(iter.Close()), ctx.Err())
}

// Close releases the index. Writes since the last commit are lost.
func (db *DB) Close() error { return db.pebble.Close() }

func (db *DB) get(key, buf []byte) (value []byte, ok bool, err error) {
	value, closer, err := db.pebble.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	}
	if err != nil {
		return nil, false, translate(err)
	}
	value = append(buf[:0], value...)
	return value, true, closer.Close()
}

func translate(err error) error {
	if pebble.IsCorruptionError(err) || errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

type quietLogger struct{}

func (quietLogger) Infof(string, ...any)  {}
func (quietLogger) Errorf(string, ...any) {}

// Fatalf must not return. Pebble calls it when it cannot write its manifest.
func (quietLogger) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }
