package index

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"sync"
	"sync/atomic"

	"tallowreach.example/echomem/internal/disk"
)

const (
	sumSize = 4
	// bufferSize is how much is read or written at once in a long pass.
	bufferSize = 128 << 10
	// syncEvery bounds a long merge's dirty pages, which the log's next fsync
	// might otherwise have to wait for.
	syncEvery = 16 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// file is a sequence of units, each of which ends in its own checksum.
type file struct {
	disk.File
	path   string
	number uint64

	span uint64 // as in columnFile, or 0 in a run file; a column's may grow

	// A run file is immutable once finished. Of a column's,
	// this is what is committed. Either is closed with its last reference.
	written atomic.Pointer[written]
	refs    atomic.Int32

	mends   *mends
	mending sync.Mutex // bounds the memory of readers that meet the same damage

	mapping    atomic.Pointer[[]byte]
	unmappable atomic.Bool
	checked    atomic.Pointer[unitSet] // see DB.CheckUnitsOnce
}

// extent is a unit's place in a file, checksum included.
type extent struct {
	_            struct{} `cbor:",toarray"`
	Offset, Size int64
}

func fileName(number, span uint64) string {
	if span > 0 {
		return fmt.Sprintf("%08d.column", number)
	}
	return fmt.Sprintf("%08d.run", number)
}

func (db *DB) createFile(span uint64) (*file, error) {
	db.mu.Lock()
	number := db.nextFile
	db.nextFile++
	db.mu.Unlock()
	return db.openFile(number, span, true)
}

func (db *DB) openFile(number, span uint64, create bool) (*file, error) {
	path := filepath.Join(db.dir, fileName(number, span))
	opened, err := db.fs.OpenFile(path, create)
	if errors.Is(err, fs.ErrNotExist) && !create {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if err != nil {
		return nil, err
	}
	f := &file{File: opened, path: path, number: number, span: span, mends: &db.mends}
	f.written.Store(new(written))
	f.retain()
	return f, nil
}

func (f *file) size() int64 { return f.written.Load().Size }

func (f *file) retain() { f.refs.Add(1) }

func (f *file) release() {
	if f.refs.Add(-1) == 0 {
		// Closing a removed file frees its blocks, which is too slow for a
		// reader or the writer. No write depends on it.
		go func() { _ = f.Close() }()
	}
}

// checksum also covers a unit's place, so that a misplaced unit is damage.
func (f *file) checksum(content []byte, offset int64) uint32 {
	return crc32.Update(uint32(f.place(offset)>>32), castagnoli, content)
}

// place mixes the file's number and an offset into 64 well-spread high bits.
func (f *file) place(offset int64) uint64 { return (f.number<<44 + uint64(offset) + 1) * goldenRatio }

// appendUnit appends content and its checksum, as a unit to be written at offset.
func (f *file) appendUnit(b, content []byte, offset int64) []byte {
	return binary.LittleEndian.AppendUint32(append(b, content...), f.checksum(content, offset))
}

// isSound reports whether the unit that was read at offset has the right checksum.
func (f *file) isSound(unit []byte, offset int64) bool {
	end := len(unit) - sumSize
	return end >= 0 && f.checksum(unit[:end], offset) == binary.LittleEndian.Uint32(unit[end:])
}

// verify returns the content of the unit that was read at offset, which it mends if need be.
func (f *file) verify(unit []byte, offset int64) ([]byte, error) {
	if !f.isSound(unit, offset) {
		if err := f.mend(unit, offset); err != nil {
			return nil, err
		} else if !f.isSound(unit, offset) {
			return nil, fmt.Errorf("%w: bad checksum in %s at %d", ErrCorrupt, f.path, onDisk(offset))
		}
	}
	return unit[:len(unit)-sumSize], nil
}

// readUnit reads the unit at offset into buf, which has its size, and returns
// its content.
func (f *file) readUnit(buf []byte, offset int64) ([]byte, error) {
	if err := f.readFull(buf, offset); err != nil {
		return nil, err
	}
	return f.verify(buf, offset)
}

// holds reports whether e lies within a run file.
func (f *file) holds(e extent) bool {
	return e.Offset >= 0 && e.Size >= 0 && e.Size <= f.size()-e.Offset
}

// load returns the content of a run file's unit, in new memory.
func (f *file) load(e extent) ([]byte, error) {
	if !f.holds(e) {
		return nil, fmt.Errorf("%w: %s has no %d bytes at %d", ErrCorrupt, f.path, e.Size, e.Offset)
	}
	return f.readUnit(make([]byte, e.Size), e.Offset)
}

// fileWriter appends units to a new run file. Its first error sticks.
type fileWriter struct {
	appender
	buf    []byte
	synced int64
	hashes []uint64 // of the keys in the part that is being written
}

var fileWriters = sync.Pool{New: func() any { return &fileWriter{buf: make([]byte, 0, bufferSize+2*slotSize)} }}

// writeRunFile makes a run file, lets write fill it, and syncs it. It leaves
// nothing behind if that fails.
func (db *DB) writeRunFile(write func(*fileWriter) error) (*file, error) {
	f, err := db.createFile(0)
	if err != nil {
		return nil, err
	}
	w := fileWriters.Get().(*fileWriter)
	defer func() {
		*w = fileWriter{buf: w.buf[:0], hashes: w.hashes[:0]}
		fileWriters.Put(w)
	}()
	w.appender = f.appender()
	if err = write(w); err == nil {
		w.flush()
		w.seal()
		var whole *written
		whole, err = w.sync()
		f.written.Store(whole)
	}
	if err != nil {
		return nil, errors.Join(err, db.discard(f))
	}
	return f, nil
}

// discard deletes a file that no durable manifest names. Readers that still
// hold it are not disturbed.
func (db *DB) discard(f *file) error {
	defer f.release()
	return db.fs.Remove(f.path)
}

func (w *fileWriter) offset() int64 { return w.Size + int64(len(w.buf)) }

func (w *fileWriter) writeUnit(content []byte) extent {
	offset := w.offset()
	w.buf = w.file.appendUnit(w.buf, content, offset)
	if len(w.buf) >= bufferSize {
		w.flush()
	}
	if w.Size-w.synced >= syncEvery {
		_, _ = w.sync() // the error sticks
		w.synced = w.Size
	}
	return extent{Offset: offset, Size: int64(len(content) + sumSize)}
}

func (w *fileWriter) flush() {
	w.append(w.buf)
	w.buf = w.buf[:0]
}
