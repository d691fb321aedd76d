package index

import (
	"errors"
	"fmt"
)

// A column's full pages lie in a series of files, each page a unit. The rest is
// in the manifest, so no commit rewrites what an earlier one made durable.
type columnFile struct {
	firstPage uint64
	file      *file
}

// columnState is how far a column is committed.
type columnState struct {
	First uint64
	Pages uint64 // the number of the page after the last full one
	Tail  []byte
}

// A column's last file is complete once it holds this share of the column, so
// that dropping whole files follows the wish to drop a prefix closely.
const columnFileShare = 32

// columnWrite is what one commit wrote of a column.
type columnWrite struct {
	state columnState
	last  columnFile // that it wrote to, if any
	fresh bool       // no version has that file yet
}

// write makes a frozen column's new full pages durable. It writes again all that
// a failed commit wrote, because a failed fsync may have dropped any of it.
func (c *Column) write(before columnState, files []columnFile) (w columnWrite, err error) {
	w.state = columnState{First: c.first, Pages: c.length / pageContent}
	if w.state.Pages < before.Pages {
		return w, fmt.Errorf("column %s is committed out of order", c.spec.Name)
	}
	w.state.Tail = c.page(w.state.Pages)
	if w.state.Pages == before.Pages {
		return w, nil
	}
	if n := len(files); n > 0 && before.Pages-files[n-1].firstPage < max(c.db.geometry.leastFilePages, (before.Pages-files[0].firstPage)/columnFileShare) {
		w.last = files[n-1]
	} else if w.last.file, err = c.db.createFile(true); err != nil {
		return w, err
	} else {
		w.last.firstPage, w.fresh = before.Pages, true
	}
	room := bulkBuffers.Get().(*[bufferSize]byte)
	defer bulkBuffers.Put(room)
	f, buf := w.last.file, room[:0]
	for page := before.Pages; page < w.state.Pages; {
		start := int64(page-w.last.firstPage) * pageSize
		for buf = buf[:0]; len(buf) < bufferSize && page < w.state.Pages; page++ {
			buf = f.appendUnit(buf, c.page(page), start+int64(len(buf)))
		}
		if _, err := f.WriteAt(buf, start); err != nil {
			return w, err
		}
	}
	return w, f.Sync()
}

// abandon removes the files that a failed commit made for columns.
func (db *DB) abandon(writes []columnWrite) (err error) {
	for _, w := range writes {
		if w.fresh {
			err = errors.Join(err, db.discard(w.last.file))
		}
	}
	return err
}

// load gives a new column its committed state, and returns its files.
func (c *Column) load(record columnRecord) (files []columnFile, err error) {
	next := record.State.Pages
	files = make([]columnFile, len(record.Files))
	for i := len(files) - 1; i >= 0; i-- {
		f := c.db.files[record.Files[i]]
		if f == nil || !f.pages || uint64(f.size)/pageSize > next {
			return nil, fmt.Errorf("%w: column %s lacks file %d", ErrCorrupt, c.spec.Name, record.Files[i])
		}
		next -= uint64(f.size) / pageSize
		files[i] = columnFile{next, f}
	}
	state := record.State
	c.first, c.length = state.First, state.Pages*pageContent+uint64(len(state.Tail))
	if next > c.first/pageContent || c.first > c.length || len(state.Tail) >= pageContent || state.Pages >= 1<<53 {
		return nil, fmt.Errorf("%w: column %s has other pages than its files", ErrCorrupt, c.spec.Name)
	}
	c.db.committed[c.number] = state

	// The chunk that holds the tail starts with pages from the files.
	chunk, start := make([]byte, chunkSize), state.Pages/chunkPages*chunkSize
	onDisk := *c
	onDisk.version, onDisk.firstChunk = &version{columns: make([][]columnFile, c.number+1)}, start/chunkSize+1
	onDisk.version.columns[c.number] = files
	for offset := max(start, next*pageContent); offset < state.Pages*pageContent; offset += pageContent {
		if _, err := onDisk.readPages(chunk[offset-start:][:pageContent], offset); err != nil {
			return nil, err
		}
	}
	copy(chunk[state.Pages*pageContent-start:], state.Tail)
	c.chunks, c.firstChunk = [][]byte{chunk}, start/chunkSize
	return files, nil
}
