package index

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
)

// Carried names the table that holds the bytes which outlive a column's prefix.
// Every DB has it. A key is the column's number, the offset after the bytes, and their owner.
const Carried = "carried"

const carriedKeySize = 1 + 8 + 8

func carriedKey(column int, end, owner uint64) (key [carriedKeySize]byte) {
	key[0] = byte(column)
	binary.BigEndian.PutUint64(key[1:], end)
	binary.BigEndian.PutUint64(key[9:], owner)
	return key
}

// OwnerOf returns the owner in a key of the Carried table, for a Sieve.
func OwnerOf(key []byte) uint64 { return binary.BigEndian.Uint64(key[9:]) }

// Carry keeps the bytes at an offset readable after DropBefore, until a Sieve
// finds their owner dead. Any two carried ranges must be equal or disjoint. In a column with Fields, each is one row.
func (c *Column) Carry(content []byte, offset, owner uint64) {
	key := carriedKey(c.number, offset+uint64(len(content)), owner)
	if c.spec.Fields != nil {
		content = c.spec.appendRow(nil, content)
	}
	c.carried.Put(key[:], content)
}

// DropBefore gives up a prefix of the column, which must be committed. Its room comes back after the next commit.
func (c *Column) DropBefore(offset uint64) { c.first = max(c.first, offset) }

// EachCarried calls fn, in order, for the carried ranges that end above from and start below to, until it
// returns false. Only those below First count. A range with several owners comes once for each.
func (c *Column) EachCarried(from, to uint64, fn func(offset uint64, content []byte) bool) error {
	if to = min(to, c.first); from >= to {
		return nil
	}
	low := carriedKey(c.number, from+1, 0)
	var row []byte
	return c.carried.Scan(bytes.Clone(low[:]), []byte{byte(c.number + 1)}, func(key, content []byte) bool {
		if c.spec.Fields != nil {
			row = c.spec.parseRow(row[:0], content)
			content = row
		}
		offset := binary.BigEndian.Uint64(key[1:]) - uint64(len(content))
		return offset < to && fn(offset, content)
	})
}

// readCarried fills p from below the column's start. Its first byte must have been carried; any other that was not is 0.
func (c *Column) readCarried(p []byte, offset uint64) error {
	// The scan has its own memory, so that the caller's can stay on the stack.
	scratch := carriedBuffers.Get().(*[]byte)
	defer carriedBuffers.Put(scratch)
	*scratch = slices.Grow((*scratch)[:0], len(p))[:len(p)]
	clear(*scratch)
	end, found := offset+uint64(len(p)), false
	err := c.EachCarried(offset, end, func(start uint64, content []byte) bool {
		if found = found || start <= offset; found {
			copy((*scratch)[max(start, offset)-offset:], content[max(start, offset)-start:])
		}
		return found && start+uint64(len(content)) < end
	})
	copy(p, *scratch)
	if !found && err == nil {
		err = fmt.Errorf("%w: column %s has dropped offset %d", ErrCorrupt, c.spec.Name, offset)
	}
	return err
}

var carriedBuffers = sync.Pool{New: func() any { return new([]byte) }}

// withoutDropped returns a column's files but for those that lie wholly in its dropped prefix.
func withoutDropped(files []columnFile, state columnState) []columnFile {
	if state.Written <= state.First {
		return nil
	}
	for len(files) > 1 && files[1].start <= state.First {
		files = files[1:]
	}
	return slices.Clone(files)
}
