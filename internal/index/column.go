package index

import (
	"fmt"
	"slices"
	"sort"
	"sync"
	"unsafe"
)

const (
	pageSize    = 1024
	pageContent = pageSize - sumSize
	chunkSize   = 16 << 10
)

// Column is an append-only sequence of bytes. A DB's column is the writer's. A
// Snapshot's never changes, and must not be written to.
type Column struct {
	db      *DB
	number  int
	spec    *ColumnSpec
	version *version // nil in the writer's column, which uses the DB's

	carried *Table
	mapped  bool // see Snapshot.Mapped

	first, length uint64
	// chunks hold the column from the offset kept on, where a page ends. All that is earlier is in files.
	chunks    [][]byte
	kept      uint64
	unflushed int
}

// First returns the offset from which the column holds every byte.
func (c *Column) First() uint64 { return c.first }

// Len returns the offset after the column's last byte.
func (c *Column) Len() uint64 { return c.length }

// StartAt makes an empty column start at an offset, as if so much had been dropped from it.
func (c *Column) StartAt(offset uint64) {
	c.first = offset
	c.startMemoryAt(offset)
	c.db.mu.Lock()
	defer c.db.mu.Unlock()
	c.db.committed[c.number] = columnState{First: offset, Written: offset}
}

func (c *Column) startMemoryAt(offset uint64) { c.length, c.kept, c.chunks = offset, offset, nil }

// Append copies b to the end of the column, and returns where it starts.
func (c *Column) Append(b []byte) (offset uint64) {
	offset = c.length
	c.unflushed += len(b)
	if room := c.inMemory(offset); len(b) <= len(room) {
		c.length += uint64(copy(room, b))
		return offset
	}
	for len(b) > 0 {
		i := c.length/chunkSize - c.kept/chunkSize
		if i == uint64(len(c.chunks)) {
			c.chunks = append(c.chunks, make([]byte, chunkSize))
		}
		n := copy(c.chunks[i][c.length%chunkSize:], b)
		b, c.length = b[n:], c.length+uint64(n)
	}
	return offset
}

// inMemory returns a chunk from an offset on, or nil.
func (c *Column) inMemory(offset uint64) []byte {
	if i := offset/chunkSize - c.kept/chunkSize; offset >= c.kept && i < uint64(len(c.chunks)) {
		return c.chunks[i][offset%chunkSize:]
	}
	return nil
}

// Prefetch starts to load the row at an offset, or half a cache line's worth of a column without rows.
// It reports whether that is in the column's own memory, and not in a file.
func (c *Column) Prefetch(offset uint64) (inMemory bool) {
	b := c.inMemory(offset)
	if len(b) > 0 {
		prefetch(unsafe.Pointer(&b[0]))
		prefetch(unsafe.Pointer(&b[min(len(b), max(c.spec.Row, cacheLine/2))-1]))
	} else if c.mapped && offset >= c.first && offset < c.length {
		f, _ := c.fileAt(offset)
		PrefetchBytes(f.file.mapped(f.pageAt(offset)))
	}
	return len(b) > 0
}

// ReadAt fills p from offset. Offsets come from the index itself, so a range
// outside the column is ErrCorrupt. In a column with Fields it must be whole rows.
func (c *Column) ReadAt(p []byte, offset uint64) error {
	if offset > c.length || uint64(len(p)) > c.length-offset {
		return fmt.Errorf("%w: %d bytes at %d lie outside column %s", ErrCorrupt, len(p), offset, c.spec.Name)
	}
	if b := c.inMemory(offset); len(p) <= len(b) && offset >= c.first {
		copy(p, b)
		return nil
	}
	if offset < c.first && len(p) > 0 {
		n := min(uint64(len(p)), c.first-offset)
		if err := c.readCarried(p[:n], offset); err != nil {
			return err
		}
		p, offset = p[n:], offset+n
	}
	for len(p) > 0 && offset < c.kept {
		n, err := c.readPages(p, offset)
		if err != nil {
			return err
		}
		p, offset = p[n:], offset+uint64(n)
	}
	c.appendMemory(p[:0], offset, offset+uint64(len(p)))
	return nil
}

// appendMemory appends a range of the column that is in its chunks.
func (c *Column) appendMemory(b []byte, from, to uint64) []byte {
	for from < to {
		chunk := c.inMemory(from)
		n := min(uint64(len(chunk)), to-from)
		b, from = append(b, chunk[:n]...), from+n
	}
	return b
}

// leastBulkRead is the size from which a read goes round the cache.
const leastBulkRead = 4 * pageSize

var bulkBuffers = sync.Pool{New: func() any { return new([bufferSize]byte) }}

// fileAt returns the file with an offset that is not in memory, and where the next file or the memory starts.
func (c *Column) fileAt(offset uint64) (f columnFile, end uint64) {
	v := c.version
	if v == nil {
		v = c.db.writerVersion()
	}
	files := v.columns[c.number]
	next := sort.Search(len(files), func(i int) bool { return files[i].start > offset })
	if next < len(files) {
		return files[next-1], min(c.kept, files[next].start)
	}
	return files[next-1], c.kept
}

// readPages copies from offset on, out of one file.
func (c *Column) readPages(p []byte, offset uint64) (n int, err error) {
	f, end := c.fileAt(offset)
	at := f.pageAt(offset)
	read := func(page []byte) error {
		more, err := c.readPage(p[n:], page, int(offset+uint64(n)-f.spanStart(at.Offset)))
		n, at.Offset = n+more, at.Offset+pageSize
		return err
	}
	if len(p) >= leastBulkRead {
		buf := bulkBuffers.Get().(*[bufferSize]byte)
		defer bulkBuffers.Put(buf)
		last := f.pageAt(min(offset+uint64(len(p)), end) - 1)
		pages := buf[:min(last.Offset+pageSize-at.Offset, bufferSize)]
		for err = f.file.readFull(pages, at.Offset); len(pages) > 0 && err == nil; pages = pages[pageSize:] {
			var page []byte
			if page, err = f.file.verify(pages[:pageSize], at.Offset); err == nil {
				err = read(page)
			}
		}
	}
	for n == 0 && err == nil { // twice, for a row that has spilled
		err = c.db.cache.with(f.file, at, c.mapped, read)
	}
	return n, err
}

// readPage copies to a page's end, at most, from some way into its span. That is negative for rows that have spilled into it.
func (c *Column) readPage(p, page []byte, skip int) (n int, err error) {
	if c.spec.Fields == nil {
		return copy(p, page[skip:]), nil
	}
	return c.spec.unpack(p, page, skip/c.spec.Row)
}

// forget drops from memory what is in files. So a commit's pages stay until the next Freeze.
func (c *Column) forget(written uint64) {
	c.chunks, c.kept = slices.Clone(c.chunks[written/chunkSize-c.kept/chunkSize:]), written
}
