// Package index keeps the store's rebuildable indexes: sorted tables and
// append-only columns, committed together.
//
// There is no write-ahead log, because the store's log is one. Writes wait in
// memory until a commit makes them durable, atomically with the caller's record
// of what they cover. On disk a table is a list of immutable sorted runs, which
// are merged in the background, and a column is a file of pages. One manifest
// names them all. Every byte read is covered by a checksum, so damage gives
// ErrCorrupt and never a wrong answer.
//
// The caller holds one read-write lock. Put, Append and Freeze need it for
// writing; their readers, and Unflushed and Epoch, need it in either mode. A
// Snapshot is read without it.
package index

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"tallowreach.example/echomem/internal/disk"
)

// ErrCorrupt means that the index is damaged or of another format. Delete its
// folder and rebuild it.
var ErrCorrupt = errors.New("index is corrupt")

// TableSpec describes a table.
type TableSpec struct {
	Name string
	// Lookups says that Get is hot, often for absent keys. Such a table has
	// filters and smaller blocks, and a hash table of its newest writes.
	Lookups bool
}

// geometry holds the sizes that shape the files. Reading depends on none of
// them, and tests shrink them.
type geometry struct {
	blockBytes    int    // a block ends once it is this long
	lookupEntries int    // or, in a table with Lookups, has this many entries
	partBlocks    int    // blocks that share one list of fences and one filter
	smallRun      int64  // runs under this size count as equal when merging
	largeMerge    int64  // merges over this size have a goroutine of their own
	keptPages     uint64 // a column's newest pages, which are read most, stay in memory
}

var defaultGeometry = geometry{
	blockBytes: 2048, lookupEntries: 64, partBlocks: 1024, smallRun: 64 << 10, largeMerge: 64 << 20,
	keptPages: 1024,
}

// DB is a set of tables and columns that are committed together.
type DB struct {
	fs       disk.FS
	dir      string
	geometry geometry
	tables   []*Table
	columns  []*Column
	cache    *cache
	epoch    Epoch // changed under both the caller's lock and mu

	closing atomic.Bool
	merges  sync.WaitGroup

	// publishing is held from reading the state below until the manifest that
	// describes it is durable, so that manifests are written in order.
	publishing sync.Mutex

	// mu guards what follows, the replacement of tables' views and columns'
	// committed states. It is never held during I/O.
	mu       sync.Mutex
	meta     []byte
	nextFile uint64
	// files holds every finished run file not yet removed, by number. Each has
	// one reference from here.
	files    map[uint64]*file
	busy     [lanes]bool
	mergeErr error // for the next commit to report
}

// Open returns the index in dir as of its last commit, or an empty one. It reads
// little, and needs no free space.
func Open(fs disk.FS, dir string, tables []TableSpec, columns []string) (*DB, error) {
	return open(fs, dir, tables, columns, defaultGeometry)
}

func open(fs disk.FS, dir string, tables []TableSpec, columns []string, g geometry) (*DB, error) {
	db := &DB{fs: fs, dir: dir, geometry: g, cache: new(cache), epoch: 1, files: map[uint64]*file{}}
	for _, spec := range tables {
		db.tables = append(db.tables, newTable(db, spec))
	}
	for _, name := range columns {
		db.columns = append(db.columns, &Column{db: db, name: name, number: uint64(len(db.columns))})
	}
	// Columns take the first file numbers.
	db.nextFile = uint64(len(columns))
	if err := db.recover(); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return db, nil
}

// Table returns a table that was named to Open.
func (db *DB) Table(name string) *Table {
	return db.tables[slices.IndexFunc(db.tables, func(t *Table) bool { return t.spec.Name == name })]
}

// Column returns a column that was named to Open.
func (db *DB) Column(name string) *Column {
	return db.columns[slices.IndexFunc(db.columns, func(c *Column) bool { return c.name == name })]
}

// Meta returns the meta of the last commit. It is empty in a new index.
func (db *DB) Meta() []byte {
	db.mu.Lock()
	defer db.mu.Unlock()
	return db.meta
}

// Epoch names the time from one Freeze to the next. The zero Epoch is before all.
type Epoch uint64

// Epoch returns the present epoch, for Table.Changed.
func (db *DB) Epoch() Epoch { return db.epoch }

// Unflushed returns the memory taken by writes since the last Freeze.
func (db *DB) Unflushed() int {
	total := 0
	for _, t := range db.tables {
		total += t.active.bytes
	}
	for _, c := range db.columns {
		total += int(c.Len() - c.frozen.end())
	}
	return total
}

// DiskBytes returns the size of the index's runs and columns. It needs no lock.
func (db *DB) DiskBytes() int64 {
	db.mu.Lock()
	defer db.mu.Unlock()
	return db.diskBytes()
}

func (db *DB) diskBytes() int64 {
	var total int64
	for _, f := range db.files {
		total += f.size
	}
	for _, c := range db.columns {
		total += int64(c.committed.Pages * pageSize)
	}
	return total
}

// Check reads every byte of the index from disk and tests its checksums. It
// needs no lock, and is safe beside reads, writes and commits.
func (db *DB) Check(ctx context.Context) error {
	db.mu.Lock()
	files := slices.Collect(maps.Values(db.files))
	for _, f := range files {
		f.retain()
	}
	db.mu.Unlock()

	_, err := readManifest(db.fs, db.dir)
	for _, f := range files {
		if err == nil {
			err = f.check(ctx)
		}
		f.release()
	}
	for _, c := range db.columns {
		if err == nil {
			err = c.check(ctx)
		}
	}
	return err
}

// Close abandons any merges and releases the index. No commit may be running.
// Writes since the last commit are lost.
func (db *DB) Close() error {
	db.closing.Store(true)
	db.merges.Wait()
	var errs []error
	for _, f := range db.files {
		errs = append(errs, f.Close())
	}
	for _, c := range db.columns {
		if f := c.file.Load(); f != nil {
			errs = append(errs, f.Close())
		}
	}
	return errors.Join(errs...)
}
