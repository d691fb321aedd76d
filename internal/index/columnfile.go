package index

import (
	"errors"
	"fmt"
	"slices"
	"sync"
)

// A column's full pages lie in a series of files, each page a unit. The rest is
// in the manifest, so no commit rewrites what an earlier one made durable.
// Each page of a file is meant for the same number of the column's bytes, which is its span, so a division finds it.
// Packed rows that do not fit in their page spill into the next, so the span need not suit the fullest.
type columnFile struct {
	start uint64 // the column's offset at its first page
	file  *file
}

// pageAt returns where the page that is meant for a column's offset lies in the file.
func (f columnFile) pageAt(offset uint64) extent {
	return extent{Offset: int64((offset-f.start)/f.file.span) * pageSize, Size: pageSize}
}

// spanStart returns the first of the column's offsets that the page at an offset of the file is meant for.
func (f columnFile) spanStart(page int64) uint64 { return f.start + uint64(page/pageSize)*f.file.span }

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
	state   columnState
	last    columnFile // that it wrote to, if any
	fresh   bool       // no version has that file yet
	written map[*file]*written
}

var pageBuffers = sync.Pool{New: func() any { return new([]byte) }}

// write makes a frozen column's new full pages durable. It writes again all that
// a failed commit wrote, because a failed fsync may have dropped any of it.
func (c *Column) write(before columnState, files []columnFile) (w columnWrite, err error) {
	if c.length < before.Written {
		return w, fmt.Errorf("column %s is committed out of order", c.spec.Name)
	}
	room := pageBuffers.Get().(*[]byte)
	defer pageBuffers.Put(room)
	p, fits := paging{column: c, pages: *room}, false
	defer func() { *room = p.pages }()
	if n := len(files); n > 0 {
		w.last = files[n-1]
		if before.Written-w.last.start < max(c.db.geometry.leastFilePages*w.last.file.span, (before.Written-files[0].start)/columnFileShare) {
			fits = p.fill(before.Written, w.last.spanStart(w.last.file.size()), w.last.file.span)
		}
	}
	span := uint64(pageContent)
	if !fits {
		span = p.fillAfresh(before.Written)
	}
	w.state = columnState{First: c.first, Written: p.end, Tail: c.appendMemory(nil, p.end, c.length)}
	if len(p.pages) == 0 {
		return w, nil
	}
	w.written = map[*file]*written{}
	if !fits {
		if err := w.startFile(c.db, before.Written, span); err != nil {
			return w, err
		}
	}
	f, out := w.last.file, w.last.file.appender()
	for at := 0; at < len(p.pages); at += pageSize {
		f.appendUnit(p.pages[at:at], p.pages[at:at+pageContent], out.Size+int64(at))
	}
	out.append(p.pages)
	w.written[f], err = out.sync()
	return w, err
}

// startFile seals the column's last file, and makes the next.
func (w *columnWrite) startFile(db *DB, start, span uint64) (err error) {
	if f := w.last.file; f != nil {
		out := f.appender()
		out.seal()
		if w.written[f], err = out.sync(); err != nil {
			return err
		}
	}
	w.last.file, err = db.createFile(span)
	w.last.start, w.fresh = start, err == nil
	return err
}

// paging cuts a column's new bytes into pages.
type paging struct {
	column *Column
	pages  []byte // without their checksums
	end    uint64 // the column's offset after them
	rows   []byte
}

// fill makes the full pages from an offset on, of which the first is meant for a span from another.
// It reports whether they fit that span, in that little ever spills.
func (p *paging) fill(from, meant, span uint64) (fits bool) {
	c, row := p.column, uint64(p.column.spec.Row)
	packer := packers.Get().(*packer)
	defer packers.Put(packer)
	p.pages, p.end = slices.Grow(p.pages[:0], int((c.length-from)/span)*pageSize), from
	for ; meant+span <= c.length; meant += span {
		start := len(p.pages)
		p.pages = append(p.pages, make([]byte, pageSize)...)
		if c.spec.Fields == nil {
			p.end += uint64(len(c.appendMemory(p.pages[start:start], p.end, meant+span)))
			continue
		}
		p.end += row * uint64(packer.pack(c.spec, p.pages[start:], p.load(p.end, meant+span), int((meant-p.end)/row)))
		if meant+span-p.end > span/mostSpilled {
			return false
		}
	}
	return true
}

func (p *paging) load(from, to uint64) []byte {
	p.rows = slices.Grow(p.column.appendMemory(p.rows[:0], from, to), word)
	return p.rows
}

// fillAfresh is fill for a new file. It returns a span that fits: a little less than what a page takes on average.
func (p *paging) fillAfresh(from uint64) (span uint64) {
	c, row := p.column, uint64(p.column.spec.Row)
	if c.spec.Fields == nil {
		p.fill(from, from, pageContent)
		return pageContent
	}
	rows := p.usualRows(from)
	for !p.fill(from, from, rows*row) {
		rows -= rows/16 + 1
	}
	return rows * row
}

func (p *paging) usualRows(from uint64) uint64 {
	const samples = 32
	c, row := p.column, uint64(p.column.spec.Row)
	packer := packers.Get().(*packer)
	defer packers.Put(packer)
	var page [pageSize]byte
	var rows, pages uint64
	for at := from; at < c.length; pages++ {
		fitting := uint64(packer.pack(c.spec, page[:], p.load(at, min(at+mostSpanRows*row, c.length)), 0))
		if at+fitting*row == c.length && fitting < mostSpanRows { // it may have room for more
			break
		}
		rows, at = rows+fitting, at+max(fitting, (c.length-from)/row/samples)*row
	}
	if pages == 0 {
		return mostSpanRows
	}
	return (rows - rows/50) / pages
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
	files = make([]columnFile, min(len(record.Files), len(record.Starts)))
	for i := len(files) - 1; i >= 0; i-- {
		files[i] = columnFile{record.Starts[i], c.db.files[record.Files[i]]}
		if !c.spec.allows(files[i], next, i == len(files)-1) {
			return nil, fmt.Errorf("%w: column %s lacks file %d", ErrCorrupt, c.spec.Name, record.Files[i])
		}
		next = files[i].start
	}
	if next > state.First || state.First > state.Written+uint64(len(state.Tail)) || state.Written >= 1<<63 {
		return nil, fmt.Errorf("%w: column %s has other pages than its files", ErrCorrupt, c.spec.Name)
	}
	c.startMemoryAt(state.Written)
	c.Append(state.Tail)
	c.first, c.unflushed, c.db.committed[c.number] = state.First, 0, state
	return files, nil
}

// allows reports whether a file can be the column's up to an offset.
func (s *ColumnSpec) allows(f columnFile, end uint64, last bool) bool {
	if f.file == nil || f.start >= end {
		return false
	} else if w := f.file.written.Load(); last && w.sizeOnDisk() != onDisk(w.Size) {
		return false
	}
	span, spilled := f.file.span, f.spanStart(f.file.size())-end
	if s.Fields == nil {
		return span == pageContent && spilled == 0
	}
	return span%uint64(s.Row) == 0 && span/uint64(s.Row) <= mostSpanRows && spilled <= span/mostSpilled
}
