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

// The manifest file is a line that names the format of the whole index, and a manifest
// in CBOR. They are padded to whole sectors, and followed by their parity and a CRC-32C of it all.
const (
	manifestName = "manifest"
	formatName   = "echomem index 4"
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
	Written written
	Span    uint64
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
	Numbered  bool   `cbor:",omitempty"`
}

type columnRecord struct {
	Name   string
	State  columnState
	Files  []uint64 // in order
	Starts []uint64 // of each
}

func (m *manifest) encode() ([]byte, error) {
	body, err := cbor.Marshal(m)
	return protect(append([]byte(formatName+"\n"), body...)), err
}

// protect pads a manifest's text, ends it in a checksum, and adds the parity and a second checksum.
// By the second, any release can tell another's manifest from a damaged one.
func protect(b []byte) []byte {
	b = appendSum(append(b, make([]byte, sectorsIn(len(b)+sumSize)*sectorSize-sumSize-len(b))...))
	return appendSum(append(b, parityOf(b).bytes()...))
}

// restoreManifest returns the text of a damaged manifest file, or nil.
func restoreManifest(b []byte) []byte {
	for size := sectorSize; size < len(b); size += sectorSize {
		if text := slices.Clip(b[:size]); size+paritySize(size)+sumSize == len(b) {
			if !endsInSum(text) {
				parityIn(b[size:], size).restore(text)
			}
			if endsInSum(text) {
				return text
			}
		}
	}
	return nil
}

func appendSum(b []byte) []byte {
	return binary.LittleEndian.AppendUint32(b, crc32.Checksum(b, castagnoli))
}

func endsInSum(b []byte) bool {
	end := len(b) - sumSize
	return end > 0 && crc32.Checksum(b[:end], castagnoli) == binary.LittleEndian.Uint32(b[end:])
}

func decodeManifest(b []byte) (m *manifest, sound bool, err error) {
	text, sound := b, endsInSum(b)
	if !sound {
		text = restoreManifest(slices.Clone(b))
	}
	format, body, _ := bytes.Cut(text, []byte("\n"))
	if text == nil {
		return nil, false, fmt.Errorf("%w: bad checksum of the manifest, which starts with %.16q; this program reads %q", ErrCorrupt, b, formatName)
	} else if string(format) != formatName {
		return nil, false, fmt.Errorf("%w: it is %.40q, and this program reads %q", ErrOtherFormat, format, formatName)
	}
	m = new(manifest)
	if _, err := cbor.UnmarshalFirst(body, m); err != nil {
		return nil, false, fmt.Errorf("%w: manifest: %w", ErrCorrupt, err)
	}
	return m, sound, nil
}

// readManifest returns nil if nothing was ever committed in dir. It also reports whether the file needed no mending.
func readManifest(fsys disk.FS, dir string) (m *manifest, sound bool, err error) {
	f, err := fsys.OpenFile(filepath.Join(dir, manifestName), false)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, true, nil
	} else if err != nil {
		return nil, false, err
	}
	size, err := f.Size()
	b := make([]byte, size)
	if err := errors.Join(err, readSectors(f, b, 0), f.Close()); err != nil {
		return nil, false, err
	}
	return decodeManifest(b)
}

// MetaIn returns that of the last commit in a folder, whichever release made it, or nil if it cannot be read.
func MetaIn(fsys disk.FS, dir string) []byte {
	var m struct{ Meta []byte }
	if b, err := disk.ReadFile(fsys, filepath.Join(dir, manifestName)); err == nil && endsInSum(b) {
		_, body, _ := bytes.Cut(b, []byte("\n"))
		_, _ = cbor.UnmarshalFirst(body, &m)
	}
	return m.Meta
}

// mendManifest writes a damaged manifest again. If it cannot, the next commit does.
func (db *DB) mendManifest() {
	_ = db.writeManifest()
	db.mends.tell(filepath.Join(db.dir, manifestName) + " was damaged, and is restored")
}

// describe returns the manifest of the tables' runs and the columns' committed
// states. It needs db.mu.
func (db *DB) describe() *manifest {
	m := &manifest{Meta: db.meta, NextFile: db.nextFile, Files: map[uint64]fileRecord{}}
	v := db.version()
	v.eachFile(func(f *file) { m.Files[f.number] = fileRecord{*f.written.Load(), f.span} })
	for i, t := range v.tables {
		table := tableRecord{Name: db.specs[i].Name}
		for _, r := range t.runs {
			table.Runs = append(table.Runs, r.runRecord)
		}
		m.Tables = append(m.Tables, table)
	}
	for i, files := range v.columns {
		column := columnRecord{Name: db.current.Load().columns[i].spec.Name, State: db.committed[i]}
		for _, f := range files {
			column.Files, column.Starts = append(column.Files, f.file.number), append(column.Starts, f.start)
		}
		m.Columns = append(m.Columns, column)
	}
	return m
}

// writeManifest makes the present state durable, then deletes the files that it no
// longer needs. If it fails, the disk has either the old manifest or the new one,
// and the files of both.
func (db *DB) writeManifest() error {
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
	m, sound, err := readManifest(db.fs, db.dir)
	if err != nil {
		return err
	}
	if m != nil {
		if err := db.load(m); err != nil {
			return err
		}
	}
	err = db.removeStrays(names)
	if err == nil && !sound {
		db.mendManifest()
	}
	return err
}

func (db *DB) load(m *manifest) (err error) {
	sameTable := func(r tableRecord, t Table) bool { return r.Name == t.spec.Name }
	sameColumn := func(r columnRecord, c Column) bool { return r.Name == c.spec.Name }
	if !slices.EqualFunc(m.Tables, db.tables, sameTable) || !slices.EqualFunc(m.Columns, db.columns, sameColumn) {
		return fmt.Errorf("%w: it has other tables or columns", ErrOtherFormat)
	}
	db.meta, db.nextFile = m.Meta, m.NextFile
	for number, record := range m.Files {
		if err := db.loadFile(number, record); err != nil {
			return err
		}
	}
	v := db.edit()
	for i := range v.tables {
		if v.tables[i].runs, err = db.loadRuns(m.Tables[i].Runs); err != nil {
			return err
		}
	}
	for i := range v.columns {
		if v.columns[i], err = db.columns[i].load(m.Columns[i]); err != nil {
			return err
		}
	}
	db.replace(v, &Snapshot{tables: db.tables, columns: db.columns})
	return nil
}

func (db *DB) loadFile(number uint64, record fileRecord) error {
	f, err := db.openFile(number, record.Span, false)
	if err != nil {
		return err
	}
	w := &record.Written
	db.files[number] = f
	if _, open := w.lastStripe(); w.Size < 0 || w.Size >= 1<<62 || len(w.Parity) != 0 && len(w.Parity) != paritySize(open) {
		return fmt.Errorf("%w: the manifest's record of %s is malformed", ErrCorrupt, f.path)
	}
	f.written.Store(w)
	// An unfinished commit may have left more in a column's file.
	size, err := f.Size()
	if want := w.sizeOnDisk(); err == nil && (size < want || size > want && f.span == 0) {
		return fmt.Errorf("%w: %s has %d bytes, not %d", ErrCorrupt, f.path, size, want)
	}
	return err
}

func (db *DB) loadRuns(records []runRecord) (runs []*run, err error) {
	runs = make([]*run, len(records))
	for i, record := range records {
		f := db.files[record.File]
		if f == nil || f.span > 0 {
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
	for number, f := range db.files {
		needed[fileName(number, f.span)] = true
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
