package index

import (
	"context"
	"fmt"
	"sync/atomic"
)

const (
	pageSize    = 1024
	pageContent = pageSize - sumSize
)

// Column is an append-only sequence of bytes. Its file holds full pages, each a
// unit. The rest is in the manifest, so no commit rewrites what an earlier one
// made durable.
type Column struct {
	db     *DB
	name   string
	number uint64
	file   atomic.Pointer[file] // nil until there is a full page

	// recent is the column from the start of page firstRecent on. All earlier
	// pages are in the file. Bytes in it never change, so a commit may read them
	// while Append adds more.
	recent      []byte
	firstRecent uint64
	// frozen is the column as the last Freeze left it. It is changed under both
	// the caller's lock and DB.mu.
	frozen frozenColumn

	// committed is what the next manifest says. Only a commit changes it, and
	// does so under DB.mu.
	committed columnRecord
}

func (c *Column) fileName() string { return c.name + ".column" }

// open cuts off whatever an unfinished commit left beyond the record.
func (c *Column) open(record columnRecord) error {
	c.committed, c.firstRecent = record, record.Pages
	c.recent = append([]byte(nil), record.Tail...)
	c.frozen = frozenColumn{c.firstRecent, c.recent}
	if record.Pages == 0 {
		return nil
	}
	f, err := c.db.openFile(c.fileName(), c.number, false)
	if err != nil {
		return err
	}
	c.file.Store(f)
	size, err := f.Size()
	switch {
	case err != nil:
		return err
	case uint64(size)/pageSize < record.Pages:
		return fmt.Errorf("%w: %s has fewer than %d pages", ErrCorrupt, f.path, record.Pages)
	case uint64(size) > record.Pages*pageSize:
		return f.Truncate(int64(record.Pages * pageSize))
	}
	return nil
}

// Len returns the column's length in bytes.
func (c *Column) Len() uint64 { return c.firstRecent*pageContent + uint64(len(c.recent)) }

// Append copies b to the end of the column, and returns where it starts.
func (c *Column) Append(b []byte) (offset uint64) {
	offset = c.Len()
	c.recent = append(c.recent, b...)
	return offset
}

// ReadAt fills p from offset. Offsets come from the index itself, so a range
// beyond Len is ErrCorrupt.
func (c *Column) ReadAt(p []byte, offset uint64) error {
	if length := c.Len(); offset > length || uint64(len(p)) > length-offset {
		return fmt.Errorf("%w: %d bytes at %d lie outside column %s", ErrCorrupt, len(p), offset, c.name)
	}
	recentStart := c.firstRecent * pageContent
	for len(p) > 0 && offset < recentStart {
		page := extent{Offset: int64(offset / pageContent * pageSize), Size: pageSize}
		err := c.db.cache.with(c.file.Load(), page, func(content []byte) error {
			n := copy(p, content[offset%pageContent:])
			p, offset = p[n:], offset+uint64(n)
			return nil
		})
		if err != nil {
			return err
		}
	}
	if len(p) > 0 {
		copy(p, c.recent[offset-recentStart:])
	}
	return nil
}

// frozenColumn is the end of a column, from the start of a page that is no
// later than its first uncommitted one.
type frozenColumn struct {
	firstPage uint64
	bytes     []byte
}

func (f *frozenColumn) end() uint64 { return f.firstPage*pageContent + uint64(len(f.bytes)) }

// freeze also forgets all but the last of the pages that earlier commits wrote. It needs DB.mu.
func (c *Column) freeze() frozenColumn {
	written := c.committed.Pages - c.firstRecent
	forgotten := written - min(written, c.db.geometry.keptPages)
	c.recent, c.firstRecent = c.recent[forgotten*pageContent:], c.firstRecent+forgotten
	c.frozen = frozenColumn{c.firstRecent, c.recent}
	return c.frozen
}

// write makes the new full pages durable, and returns the record that would
// commit them. It writes again all that a failed commit wrote, because a failed
// fsync may have dropped any of it.
func (c *Column) write(frozen frozenColumn) (columnRecord, error) {
	record := c.committed
	record.Tail = frozen.bytes[(record.Pages-frozen.firstPage)*pageContent:]
	if len(record.Tail) < pageContent {
		return record, nil
	}
	f, err := c.ensureFile()
	if err != nil {
		return record, err
	}
	buf := make([]byte, 0, min(bufferSize, len(record.Tail)/pageContent*pageSize))
	for len(record.Tail) >= pageContent {
		start := int64(record.Pages * pageSize)
		for buf = buf[:0]; len(buf) < bufferSize && len(record.Tail) >= pageContent; record.Pages++ {
			buf = f.appendUnit(buf, record.Tail[:pageContent], start+int64(len(buf)))
			record.Tail = record.Tail[pageContent:]
		}
		if _, err := f.WriteAt(buf, start); err != nil {
			return record, err
		}
	}
	return record, f.Sync()
}

func (c *Column) ensureFile() (*file, error) {
	if f := c.file.Load(); f != nil {
		return f, nil
	}
	f, err := c.db.openFile(c.fileName(), c.number, true)
	c.file.Store(f)
	return f, err
}

func (c *Column) check(ctx context.Context) error {
	c.db.mu.Lock()
	size := int64(c.committed.Pages * pageSize)
	c.db.mu.Unlock()
	if size == 0 {
		return nil
	}
	f := c.file.Load()
	return f.stream(ctx, size, func(b []byte, offset int64) error {
		for at := 0; at < len(b); at += pageSize {
			if _, err := f.verify(b[at:at+pageSize], offset+int64(at)); err != nil {
				return err
			}
		}
		return nil
	})
}
