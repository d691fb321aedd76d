package index

import (
	"encoding/binary"
	"fmt"
)

const pageSize = 512

var lengthKey = []byte("len")

// Column is an append-only sequence of bytes, kept in a table of pages.
type Column struct {
	pages  *Table
	length uint64
	// tail is the last page while it is not full.
	tail []byte
}

func pageKey(page uint64) []byte { return binary.BigEndian.AppendUint64(nil, page) }

func openColumn(pages *Table) (*Column, error) {
	c := &Column{pages: pages}
	length, found, err := pages.Get(lengthKey, nil)
	if !found {
		return c, err
	}
	c.length = binary.BigEndian.Uint64(length)
	c.tail, _, err = pages.Get(pageKey(c.length/pageSize), nil)
	return c, err
}

// Len returns the column's length in bytes.
func (c *Column) Len() uint64 { return c.length }

// Append copies b to the end of the column, and returns where it starts.
func (c *Column) Append(b []byte) (offset uint64) {
	offset = c.length
	for len(b) > 0 {
		n := min(len(b), pageSize-len(c.tail))
		c.tail, b = append(c.tail, b[:n]...), b[n:]
		if len(c.tail) == pageSize {
			c.pages.Put(pageKey(c.length/pageSize), c.tail)
			c.tail = c.tail[:0]
		}
		c.length += uint64(n)
	}
	return offset
}

func (c *Column) saveTail() {
	c.pages.Put(pageKey(c.length/pageSize), c.tail)
	c.pages.Put(lengthKey, binary.BigEndian.AppendUint64(nil, c.length))
}

// ReadAt fills p from offset. The range must lie within Len.
func (c *Column) ReadAt(p []byte, offset uint64) error {
	if offset > c.length || uint64(len(p)) > c.length-offset {
		return fmt.Errorf("%w: %d bytes at %d lie outside %s", ErrCorrupt, len(p), offset, c.pages.name)
	}
	var buf [pageSize]byte
	for len(p) > 0 {
		page := c.tail
		if offset/pageSize < c.length/pageSize {
			var err error
			if page, _, err = c.pages.Get(pageKey(offset/pageSize), buf[:]); err != nil {
				return err
			}
			if len(page) != pageSize {
				return fmt.Errorf("%w: %s lacks the page at %d", ErrCorrupt, c.pages.name, offset)
			}
		}
		n := copy(p, page[offset%pageSize:])
		p, offset = p[n:], offset+uint64(n)
	}
	return nil
}
