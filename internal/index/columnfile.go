package index

import (
	"errors"
	"fmt"
	"slices"
	"sync"
)

// A column's full pages lie in a series of files, each page a unit. The rest is
// in the manifest, so no commit rewrites what an earlier one made durable.
// All the pages of a file hold the same number of the column's bytes, which is its span.
type columnFile struct {
	start uint64 // the column's offset at its first page
	file  *file
}

// end returns the column's offset after the file's committed pages.
func (f columnFile) end() uint64 { return f.start + uint64(f.file.size/pageSize)*f.file.span }

// pageAt returns where the page with a column's offset lies in the file, and how far into its span the offset is.
func (f columnFile) pageAt(offset uint64) (page extent, skip uint64) {
	offset -= f.start
	return extent{Offset: int64(offset/f.file.span) * pageSize, Size: pageSize}, offset % f.file.span
}

// columnState is how far a column is committed.
type columnState struct {
	First   uint64
	Written uint64 // the offset after the last full page
	Tail    []byte
}

const (
	// A column's last file is complete once it holds this share of the column, so
	// that dropping whole files follows the wish to drop a prefix closely.
	columnFileShare = 32
)

// columnWrite is what one commit wrote of a column.
type columnWrite struct {
	state columnState
	last  columnFile // that it wrote to, if any
	fresh bool       // no version has that file yet
}

var pageBuffers = sync.Pool{New: func() any { return new([]byte) }}

// write makes a frozen column's new full pages durable. It writes again all that
// a failed commit wrote, because a failed fsync may have dropped any of it.
func (c *Column) write(before columnState, files []columnFile) (w columnWrite, err error) {
	if c.length < before.Written {
		return w, fmt.Errorf("column %s is committed out of order", c.spec.Name)
	}
	last, span, complete := columnFile{}, uint64(pageContent), true
	if n := len(files); n > 0 {
		last, span = files[n-1], files[n-1].file.span
		complete = before.Written-last.start >= max(c.db.geometry.leastFilePages*pageSize, (before.Written-files[0].start)/columnFileShare)
	} else if c.spec.Fields != nil {
		span = uint64(mostPageRows * c.spec.Row)
	}
	room := pageBuffers.Get().(*[]byte)
	defer pageBuffers.Put(room)
	// A file's span is what its fullest page allows. A fuller one starts a new file, and a new file may take more.
	// Each new span leaves a row to spare, since a change means packing again.
	for mayGrow := complete; ; mayGrow = false {
		var fitting uint64
		if *room, fitting = c.paginate((*room)[:0], before.Written, span); fitting >= span && (!mayGrow || fitting <= span+span/16) {
			break
		}
		span, complete = fitting-uint64(c.spec.Row), true
	}
	pages := *room
	written := before.Written + uint64(len(pages)/pageSize)*span
	w.state = columnState{First: c.first, Written: written, Tail: c.appendMemory(nil, written, c.length)}
	if len(pages) == 0 {
		return w, nil
	}
	if !complete {
		w.last = last
	} else if w.last.file, err = c.db.createFile(span); err != nil {
		return w, err
	} else {
		w.last.start, w.fresh = before.Written, true
	}
	f := w.last.file
	first, _ := w.last.pageAt(before.Written)
	for at := 0; at < len(pages); at += pageSize {
		f.appendUnit(pages[at:at], pages[at:at+pageContent], first.Offset+int64(at))
	}
	if _, err := f.WriteAt(pages, first.Offset); err != nil {
		return w, err
	}
	return w, f.Sync()
}

// paginate appends the full pages of a span from an offset on, without their checksums. It also returns
// about the greatest span that would fit. If that is less than the span, the pages are of no use.
func (c *Column) paginate(pages []byte, from, span uint64) (_ []byte, fitting uint64) {
	var rows []byte
	fullest := 0
	for ; from+span <= c.length; from += span {
		start := len(pages)
		pages = slices.Grow(pages, pageSize)
		if c.spec.Fields == nil {
			pages = c.appendMemory(pages, from, from+span)
		} else {
			rows = slices.Grow(c.appendMemory(rows[:0], from, from+span), word)
			pages = packing(c.spec.Fields).pack(pages, rows, c.spec.Row)
			fullest = max(fullest, len(pages)-start)
		}
		clear(pages[min(len(pages), start+pageSize) : start+pageSize])
		pages = pages[:start+pageSize]
	}
	if fullest == 0 {
		return pages, span
	}
	row := uint64(c.spec.Row)
	return pages, min(span/row*mostPacked/uint64(fullest), mostPageRows) * row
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
	state := record.State
	next := state.Written
	files = make([]columnFile, len(record.Files))
	for i := len(files) - 1; i >= 0; i-- {
		f := c.db.files[record.Files[i]]
		if f == nil || !c.spec.allows(f.span) || uint64(f.size)/pageSize > next/f.span {
			return nil, fmt.Errorf("%w: column %s lacks file %d", ErrCorrupt, c.spec.Name, record.Files[i])
		}
		next -= uint64(f.size) / pageSize * f.span
		files[i] = columnFile{next, f}
	}
	if next > state.First || state.First > state.Written+uint64(len(state.Tail)) || state.Written >= 1<<63 {
		return nil, fmt.Errorf("%w: column %s has other pages than its files", ErrCorrupt, c.spec.Name)
	}
	c.startMemoryAt(state.Written)
	c.Append(state.Tail)
	c.first, c.unflushed, c.db.committed[c.number] = state.First, 0, state
	return files, nil
}

// allows reports whether a file of the column can have a span.
func (s *ColumnSpec) allows(span uint64) bool {
	if s.Fields == nil {
		return span == pageContent
	}
	return span > 0 && span%uint64(s.Row) == 0 && span/uint64(s.Row) <= mostPageRows
}
