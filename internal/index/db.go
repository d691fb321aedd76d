// Package index keeps the store's rebuildable indexes: sorted tables and
// append-only columns, committed together.
//
// There is no write-ahead log, because the store's log is one. Writes wait in
// memory until a commit makes them durable, atomically with the caller's record
// of what they cover. On disk a table is a list of immutable sorted runs, which
// are merged in the background, and a column is files of pages. One manifest
// names them all. Every byte read is covered by a checksum. A bad sector is restored from
// parity by whoever meets it, and worse damage gives ErrCorrupt, never a wrong answer.
//
// There is one writer at a time, which alone uses the DB's tables and columns,
// Publish, Freeze and Unflushed. Everyone else reads a Snapshot.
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

// ErrCorrupt means that the index is damaged past mending, or of another format. Delete its
// folder and rebuild it.
var ErrCorrupt = errors.New("index is corrupt")

// ErrOtherFormat means that another release made the index. It matches ErrCorrupt, since the cure is the same.
var ErrOtherFormat = error(formatError{})

type formatError struct{}

func (formatError) Error() string        { return "the index has another release's format" }
func (formatError) Is(target error) bool { return target == ErrCorrupt }

// TableSpec describes a table.
type TableSpec struct {
	Name string
	// Lookups says that Get is hot, often for absent keys. Such a table has
	// filters and smaller blocks, and a hash table of its newest writes.
	Lookups bool
	// Group, in a table without Lookups, numbers the group of an entry, which must be the same
	// for all values of a key. The table then has filters of its groups, for ScanGroup.
	Group func(key, value []byte) uint64
	// Numbered says that keys mostly come in rising order, and that each value starts with a varint which counts them as they come.
	// Those take less room then, and keys beyond all the older ones get no filter, since they are mostly sought when present.
	Numbered bool
	// Trim, if set, returns what a run need keep of an entry's value, given the key before it in that run.
	Trim func(previous, key, value []byte) []byte
	// Deletes says that an empty value stands for no entry, so that Sieve may take it out.
	Deletes bool
}

// ColumnSpec describes a column.
type ColumnSpec struct {
	Name string
	// Row is the bytes that the column has for each claim, or 0 if it has no such rows.
	Row int
	// Fields, if set, is the size of each field of a row, and has the rows packed on disk. See packing.go.
	Fields []int
	// Stride, unless it is 0, is the field by which the first usually rises from a row to the next, as a size does a position.
	Stride int
	// Whole says that it does not lose its old part when old claims go.
	Whole bool
}

// geometry holds the sizes that shape the files. Reading depends on none of
// them, and tests shrink them.
type geometry struct {
	blockBytes     int    // a block ends once it is this long
	lookupEntries  int    // or, in a table with Lookups, has this many entries
	partBlocks     int    // blocks that share one list of fences and one filter
	smallRun       int64  // runs under this size count as equal when merging
	largeMerge     int64  // merges over this size have a goroutine of their own
	leastFilePages uint64 // before a column starts a new file
}

var defaultGeometry = geometry{
	blockBytes: 2048, lookupEntries: 64, partBlocks: 1024, smallRun: 64 << 10, largeMerge: 64 << 20,
	leastFilePages: 256,
}

// young is the geometry of the small runs. They take most lookups, each of which loads and
// checks a whole block, and they are few enough for their fences to take little memory.
func (g geometry) young() geometry {
	g.lookupEntries = (g.lookupEntries + 3) / 4
	return g
}

// DB is a set of tables and columns that are committed together.
type DB struct {
	// KeepFree returns how much of the disk routine merges must leave alone. It may be set before the first commit.
	KeepFree func() int64

	fs       disk.FS
	dir      string
	geometry geometry
	cache    *cache
	specs    []TableSpec
	mends    mends

	// These are the writer's.
	tables  []Table
	columns []Column
	held    *version

	// current is replaced under mu.
	current atomic.Pointer[Snapshot]

	open    context.Context // ends at Close
	close   context.CancelFunc
	merges  sync.WaitGroup
	merging atomic.Int32 // how many that has

	// publishing is held from reading the state below until the manifest that
	// describes it is durable, so that manifests are written in order.
	publishing sync.Mutex

	// mu guards what follows. It is never held during I/O.
	mu        sync.Mutex
	meta      []byte
	committed []columnState // what the next manifest says of each column
	nextFile  uint64
	// files holds every committed file not yet removed, by number. Each has one
	// reference from here.
	files    map[uint64]*file
	busy     [lanes]bool
	mergeErr error // for the next commit to report
}

// Open returns the index in dir as of its last commit, or an empty one. It reads
// little, and needs no free space.
func Open(fs disk.FS, dir string, tables []TableSpec, columns []ColumnSpec) (*DB, error) {
	return open(fs, dir, tables, columns, defaultGeometry)
}

func open(fs disk.FS, dir string, tables []TableSpec, columns []ColumnSpec, g geometry) (*DB, error) {
	tables = append(slices.Clip(tables), TableSpec{Name: Carried})
	db := &DB{fs: fs, dir: dir, geometry: g, specs: tables, cache: new(cache), files: map[uint64]*file{}, committed: make([]columnState, len(columns))}
	db.KeepFree = func() int64 { return 0 }
	db.open, db.close = context.WithCancel(context.Background())
	for i, spec := range tables {
		db.tables = append(db.tables, Table{db: db, number: i, spec: &spec, active: newMemtable(1)})
	}
	for i, spec := range columns {
		db.columns = append(db.columns, Column{db: db, number: i, spec: &spec, carried: db.Table(Carried)})
	}
	empty := &version{tables: make([]settledTable, len(tables)), columns: make([][]columnFile, len(columns))}
	db.replace(empty, &Snapshot{tables: db.tables, columns: db.columns})
	if err := db.recover(); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return db, nil
}

// Table returns the writer's side of a table that was named to Open.
func (db *DB) Table(name string) *Table { return tableNamed(db.tables, name) }

// Column returns the writer's side of a column that was named to Open.
func (db *DB) Column(name string) *Column { return columnNamed(db.columns, name) }

// Meta returns the meta of the last commit. It is empty in a new index.
func (db *DB) Meta() []byte {
	db.mu.Lock()
	defer db.mu.Unlock()
	return db.meta
}

// Unflushed returns about the memory taken by writes since the last Freeze.
func (db *DB) Unflushed() (bytes int) {
	for i := range db.tables {
		bytes += db.tables[i].unflushed
	}
	for i := range db.columns {
		bytes += db.columns[i].unflushed
	}
	return bytes
}

// Hold lets several goroutines be the writer until the next Publish or Rest, if no two use one table or column.
func (db *DB) Hold() { db.writerVersion() }

// DiskBytes returns the size of the index's runs and columns. It needs no lock.
func (db *DB) DiskBytes() int64 {
	db.mu.Lock()
	defer db.mu.Unlock()
	return db.diskBytes()
}

func (db *DB) diskBytes() int64 {
	var total int64
	for _, f := range db.files {
		total += f.written.Load().sizeOnDisk()
	}
	return total
}

// Check reads every byte of the index from disk, tests its checksums and mends what
// it can. It needs no lock, and is safe beside reads, writes and commits.
func (db *DB) Check(ctx context.Context) error {
	db.mu.Lock()
	numbers := slices.Collect(maps.Keys(db.files))
	db.mu.Unlock()

	_, sound, err := readManifest(db.fs, db.dir)
	if errors.Is(err, ErrCorrupt) || err == nil && !sound {
		db.mendManifest()
		err = nil
	}
	for i := 0; i < len(numbers) && err == nil; i++ {
		db.mu.Lock()
		f := db.files[numbers[i]]
		if f != nil {
			f.retain()
		}
		db.mu.Unlock()
		if f != nil {
			err = f.check(ctx)
			f.release()
		}
	}
	return err
}

// Close abandons any merges and releases the index. No commit may be running.
// Writes since the last commit are lost.
func (db *DB) Close() error {
	db.close()
	db.merges.Wait()
	var errs []error
	for _, f := range db.files {
		errs = append(errs, f.Close())
	}
	return errors.Join(errs...)
}
