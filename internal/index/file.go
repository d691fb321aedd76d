package index

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"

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

	// A run file is immutable once finished, and has a checksum of the whole. A
	// column's size is what is committed. Either is closed with its last reference.
	size int64
	sum  uint32
	refs atomic.Int32

	mapping    atomic.Pointer[[]byte]
	unmappable atomic.Bool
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
	f := &file{File: opened, path: path, number: number, span: span}
	f.retain()
	return f, nil
}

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

// verify returns the content of the unit that was read at offset.
func (f *file) verify(unit []byte, offset int64) ([]byte, error) {
	end := len(unit) - sumSize
	if end < 0 || f.checksum(unit[:end], offset) != binary.LittleEndian.Uint32(unit[end:]) {
		return nil, fmt.Errorf("%w: bad checksum in %s at %d", ErrCorrupt, f.path, offset)
	}
	return unit[:end], nil
}

// readFull fills p with unverified bytes that the manifest says are there.
func (f *file) readFull(p []byte, offset int64) error {
	n, err := f.ReadAt(p, offset)
	switch {
	case n == len(p):
		return nil
	case errors.Is(err, io.EOF):
		return fmt.Errorf("%w: %s ends before %d", ErrCorrupt, f.path, offset+int64(len(p)))
	}
	return readError(err)
}

// readError counts an unreadable sector as damage. A file system with checksums
// of its own reports a flipped bit so, and a rebuild loses nothing.
func readError(err error) error {
	if errors.Is(err, syscall.EIO) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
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
	return e.Offset >= 0 && e.Size >= 0 && e.Size <= f.size-e.Offset
}

// load returns the content of a run file's unit, in new memory.
func (f *file) load(e extent) ([]byte, error) {
	if !f.holds(e) {
		return nil, fmt.Errorf("%w: %s has no %d bytes at %d", ErrCorrupt, f.path, e.Size, e.Offset)
	}
	return f.readUnit(make([]byte, e.Size), e.Offset)
}

// stream passes the first size bytes of the file to fn, a buffer at a time.
func (f *file) stream(ctx context.Context, size int64, fn func(b []byte, offset int64) error) error {
	buf := make([]byte, min(size, bufferSize))
	for offset := int64(0); offset < size; offset += bufferSize {
		b := buf[:min(size-offset, bufferSize)]
		if err := errors.Join(ctx.Err(), f.readFull(b, offset)); err != nil {
			return err
		}
		if err := fn(b, offset); err != nil {
			return err
		}
	}
	return nil
}

// check tests a column's pages up to a size, or a run file against the checksum of the whole.
func (f *file) check(ctx context.Context, size int64) error {
	if f.span > 0 {
		return f.stream(ctx, size, func(b []byte, offset int64) (err error) {
			for at := 0; at+pageSize <= len(b) && err == nil; at += pageSize {
				_, err = f.verify(b[at:at+pageSize], offset+int64(at))
			}
			return err
		})
	}
	var sum uint32
	err := f.stream(ctx, size, func(b []byte, _ int64) error {
		sum = crc32.Update(sum, castagnoli, b)
		return nil
	})
	if err == nil && sum != f.sum {
		return fmt.Errorf("%w: bad checksum of %s", ErrCorrupt, f.path)
	}
	return err
}

// fileWriter appends units to a new run file. Its first error sticks.
type fileWriter struct {
	file   *file
	buf    []byte
	synced int64
	err    error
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
	w.file = f
	if err = write(w); err == nil {
		w.flush(true)
		err = w.err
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

func (w *fileWriter) offset() int64 { return w.file.size + int64(len(w.buf)) }

func (w *fileWriter) writeUnit(content []byte) extent {
	offset := w.offset()
	w.buf = w.file.appendUnit(w.buf, content, offset)
	if len(w.buf) >= bufferSize {
		w.flush(offset-w.synced >= syncEvery)
	}
	return extent{Offset: offset, Size: int64(len(content) + sumSize)}
}

func (w *fileWriter) flush(sync bool) {
	f := w.file
	if w.err == nil {
		_, w.err = f.WriteAt(w.buf, f.size)
	}
	f.sum = crc32.Update(f.sum, castagnoli, w.buf)
	f.size += int64(len(w.buf))
	w.buf = w.buf[:0]
	if w.err == nil && sync {
		w.err, w.synced = f.Sync(), f.size
	}
}
