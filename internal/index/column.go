package index

import (
	"fmt"
	"sort"
	"sync"
	"unsafe"
)

const (
	pageSize    = 1024
	pageContent = pageSize - sumSize
	chunkPages  = 16
	chunkSize   = chunkPages * pageContent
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
	// chunks hold the column from chunk number firstChunk on. All that is earlier is in files.
	chunks     [][]byte
	firstChunk uint64
}

// First returns the offset from which the column holds every byte.
func (c *Column) First() uint64 { return c.first }

// Len returns the offset after the column's last byte.
func (c *Column) Len() uint64 { return c.length }

// StartAt makes an empty column start at an offset, as if so much had been dropped from it.
func (c *Column) StartAt(offset uint64) {
	c.first, c.length, c.firstChunk, c.chunks = offset, offset, offset/chunkSize, [][]byte{make([]byte, chunkSize)}
	c.db.mu.Lock()
	defer c.db.mu.Unlock()
	c.db.committed[c.number] = columnState{First: offset, Pages: offset / pageContent, Tail: make([]byte, offset%pageContent)}
}

// Append copies b to the end of the column, and returns where it starts.
func (c *Column) Append(b []byte) (offset uint64) {
	offset = c.length
	c.db.unflushed += len(b)
	if room := c.inMemory(offset); len(b) <= len(room) {
		c.length += uint64(copy(room, b))
		return offset
	}
	for len(b) > 0 {
		i := c.length/chunkSize - c.firstChunk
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
	if i := offset/chunkSize - c.firstChunk; i < uint64(len(c.chunks)) {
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
		files, next := c.filesAround(offset / pageContent)
		PrefetchBytes(files[next-1].file.mapped(files[next-1].unitAt(offset)))
	}
	return len(b) > 0
}

// ReadAt fills p from offset. Offsets come from the index itself, so a range
// outside the column is ErrCorrupt.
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
	for len(p) > 0 {
		var n int
		var err error
		if chunk := offset / chunkSize; chunk >= c.firstChunk {
			n = copy(p, c.chunks[chunk-c.firstChunk][offset%chunkSize:])
		} else if n, err = c.readPages(p, offset); err != nil {
			return err
		}
		p, offset = p[n:], offset+uint64(n)
	}
	return nil
}

// leastBulkRead is the size from which a read goes round the cache.
const leastBulkRead = 4 * pageSize

var bulkBuffers = sync.Pool{New: func() any { return new([bufferSize]byte) }}

// filesAround returns the column's files, and the first of them that starts after a page.
func (c *Column) filesAround(page uint64) (files []columnFile, next int) {
	v := c.version
	if v == nil {
		v = c.db.writerVersion()
	}
	files = v.columns[c.number]
	return files, sort.Search(len(files), func(i int) bool { return files[i].firstPage > page })
}

// unitAt returns where the page with a column's offset lies in the file.
func (f columnFile) unitAt(offset uint64) extent {
	return extent{Offset: int64(offset/pageContent-f.firstPage) * pageSize, Size: pageSize}
}

// readPages copies from offset on, out of one file.
func (c *Column) readPages(p []byte, offset uint64) (n int, err error) {
	page, end := offset/pageContent, c.firstChunk*chunkPages
	files, next := c.filesAround(page)
	if next < len(files) {
		end = min(end, files[next].firstPage)
	}
	if len(p) < leastBulkRead {
		return c.readPage(files[next-1], p, offset)
	}
	buf := bulkBuffers.Get().(*[bufferSize]byte)
	defer bulkBuffers.Put(buf)
	f, at := files[next-1].file, int64(page-files[next-1].firstPage)*pageSize
	pages := buf[:min(end-page, (offset%pageContent+uint64(len(p))-1)/pageContent+1, bufferSize/pageSize)*pageSize]
	if err := f.readFull(pages, at); err != nil {
		return 0, err
	}
	for skip := offset % pageContent; len(pages) > 0; pages, at, skip = pages[pageSize:], at+pageSize, 0 {
		content, err := f.verify(pages[:pageSize], at)
		if err != nil {
			return 0, err
		}
		n += copy(p[n:], content[skip:])
	}
	return n, nil
}

// readPage copies from offset to the end of its page, at most.
func (c *Column) readPage(f columnFile, p []byte, offset uint64) (n int, err error) {
	err = c.db.cache.with(f.file, f.unitAt(offset), c.mapped, func(content []byte) error {
		n = copy(p, content[offset%pageContent:])
		return nil
	})
	return n, err
}

// page returns the content of a page that is in memory, as far as the column goes.
func (c *Column) page(number uint64) []byte {
	size := min(c.length-number*pageContent, pageContent)
	if size == 0 {
		return nil
	}
	return c.chunks[number/chunkPages-c.firstChunk][number%chunkPages*pageContent:][:size]
}

// forget drops from memory the pages that are in files. So a commit's pages stay until the next Freeze.
func (c *Column) forget(written uint64) {
	if keep := written / chunkPages; keep > c.firstChunk {
		c.chunks, c.firstChunk = append([][]byte(nil), c.chunks[keep-c.firstChunk:]...), keep
	}
}
