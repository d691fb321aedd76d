package index

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"tallowreach.example/echomem/internal/disk"
)

// The manifest file is a line that names the format of the whole index, a
// manifest in CBOR, and a CRC-32C of both.
const (
	manifestName = "manifest"
	formatName   = "echomem index 1"
)

// manifest names everything in an index. Tables and columns are in the order
// given to Open.
type manifest struct {
	Meta     []byte
	NextFile uint64
	Files    map[uint64]fileRecord
	Tables   []tableRecord
	Columns  []columnRecord
}

type fileRecord struct {
	Size int64
	Sum  uint32
}

type tableRecord struct {
	Name string
	Runs []runRecord // newest first
}

type runRecord struct {
	File      uint64
	Size      int64
	Directory extent
	Last      []byte // its greatest key
}

type columnRecord struct {
	Name  string
	Pages uint64
	Tail  []byte
}

func (m *manifest) encode() ([]byte, error) {
	body, err := cbor.Marshal(m)
	b := append([]byte(formatName+"\n"), body...)
	return binary.LittleEndian.AppendUint32(b, crc32.Checksum(b, castagnoli)), err
}

func decodeManifest(b []byte) (*manifest, error) {
	format, body, _ := bytes.Cut(b, []byte("\n"))
	if string(format) != formatName {
		return nil, fmt.Errorf("%w: its format is %.40q, and this program reads %q", ErrCorrupt, format, formatName)
	}
	end := len(b) - sumSize
	if len(body) < sumSize || crc32.Checksum(b[:end], castagnoli) != binary.LittleEndian.Uint32(b[end:]) {
		return nil, fmt.Errorf("%w: bad checksum of the manifest", ErrCorrupt)
	}
	m := &manifest{}
	if err := cbor.Unmarshal(body[:len(body)-sumSize], m); err != nil {
		return nil, fmt.Errorf("%w: manifest: %w", ErrCorrupt, err)
	}
	return m, nil
}

// readManifest returns nil if nothing was ever committed in dir.
func readManifest(fsys disk.FS, dir string) (*manifest, error) {
	b, err := disk.ReadFile(fsys, filepath.Join(dir, manifestName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, readError(err)
	}
	return decodeManifest(b)
}

// describe returns the manifest of the tables' runs and the columns' committed
// states. It needs db.mu.
func (db *DB) describe() *manifest {
	m := &manifest{Meta: db.meta, NextFile: db.nextFile, Files: map[uint64]fileRecord{}}
	for _, t := range db.tables {
		table := tableRecord{Name: t.spec.Name}
		for _, r := range t.view.Load().runs {
			table.Runs = append(table.Runs, r.runRecord)
			m.Files[r.File] = fileRecord{r.file.size, r.file.sum}
		}
		m.Tables = append(m.Tables, table)
	}
	for _, c := range db.columns {
		m.Columns = append(m.Columns, columnRecord{c.name, c.committed.Pages, c.committed.Tail})
	}
	return m
}

// publish makes the present state durable, then deletes the files that it no
// longer needs. If it fails, the disk has either the old manifest or the new one,
// and the files of both.
func (db *DB) publish() error {
	db.publishing.Lock()
	defer db.publishing.Unlock()
	db.mu.Lock()
	m := db.describe()
	var unused []*file
	for number, f := range db.files {
		if _, used := m.Files[number]; !used {
			unused = append(unused, f)
		}
	}
	db.mu.Unlock()

	encoded, err := m.encode()
	if err != nil {
		return err
	}
	// New files' names must be durable before a manifest that names them.
	if err := db.fs.SyncDir(db.dir); err != nil {
		return err
	}
	if err := disk.WriteAtomic(db.fs, filepath.Join(db.dir, manifestName), encoded); err != nil {
		return err
	}
	for _, f := range unused {
		db.mu.Lock()
		delete(db.files, f.number)
		db.mu.Unlock()
		err = errors.Join(err, db.discard(f))
	}
	return err
}

// recover loads the manifest's state into a new DB and deletes all other files.
func (db *DB) recover() error {
	names, err := db.fs.List(db.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	// A killed process may have left a manifest that is visible but not durable.
	// The one before it must not come back once its files are gone.
	if err := db.fs.SyncDir(db.dir); err != nil {
		return err
	}
	m, err := readManifest(db.fs, db.dir)
	if err != nil {
		return err
	}
	if m != nil {
		if err := db.load(m); err != nil {
			return err
		}
	}
	return db.removeStrays(names)
}

func (db *DB) load(m *manifest) error {
	sameTable := func(r tableRecord, t *Table) bool { return r.Name == t.spec.Name }
	sameColumn := func(r columnRecord, c *Column) bool { return r.Name == c.name }
	if !slices.EqualFunc(m.Tables, db.tables, sameTable) || !slices.EqualFunc(m.Columns, db.columns, sameColumn) {
		return fmt.Errorf("%w: it has other tables or columns", ErrCorrupt)
	}
	db.meta, db.nextFile = m.Meta, m.NextFile
	for number, record := range m.Files {
		if err := db.loadFile(number, record); err != nil {
			return err
		}
	}
	for i, t := range db.tables {
		runs, err := db.loadRuns(m.Tables[i].Runs)
		if err != nil {
			return err
		}
		t.setView(nil, runs)
	}
	for i, c := range db.columns {
		if err := c.open(m.Columns[i]); err != nil {
			return err
		}
	}
	return nil
}

func (db *DB) loadFile(number uint64, record fileRecord) error {
	f, err := db.openFile(runFileName(number), number, false)
	if err != nil {
		return err
	}
	db.files[number], f.sum = f, record.Sum
	if f.size, err = f.Size(); err == nil && f.size != record.Size {
		return fmt.Errorf("%w: %s has %d bytes, not %d", ErrCorrupt, f.path, f.size, record.Size)
	}
	return err
}

func (db *DB) loadRuns(records []runRecord) (runs []*run, err error) {
	runs = make([]*run, len(records))
	for i, record := range records {
		f := db.files[record.File]
		if f == nil {
			return nil, fmt.Errorf("%w: the manifest does not list file %d", ErrCorrupt, record.File)
		}
		if runs[i], err = openRun(f, record); err != nil {
			return nil, err
		}
	}
	return runs, nil
}

func (db *DB) removeStrays(names []string) error {
	needed := map[string]bool{manifestName: true}
	for number := range db.files {
		needed[runFileName(number)] = true
	}
	for _, c := range db.columns {
		needed[c.fileName()] = c.committed.Pages > 0
	}
	for _, name := range names {
		if !needed[name] {
			if err := db.fs.Remove(filepath.Join(db.dir, name)); err != nil {
				return err
			}
		}
	}
	return nil
}
