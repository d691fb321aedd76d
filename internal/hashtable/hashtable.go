// Package hashtable finds things that their owner keeps elsewhere, such as in a slice.
//
// A Go map would hold each key a second time, could not be read while it is written, and
// could not be prefetched. This table holds only a tag, which is 32 bits of the key's hash,
// and a number by which the owner knows the thing. It is open addressing with linear probing.
package hashtable

import (
	"iter"
	"sync/atomic"
)

// Table maps keys to numbers other than 0. The zero value is empty.
//
// It has one writer. A copy of the struct may be read while that writer calls Seek, Set
// and Detach: it sees the writes until the table next grows or is detached, and none after.
type Table struct {
	cells []atomic.Uint64 // a tag and a number, or 0; at most two thirds are used
	used  int
	// Tight has it grow by a quarter at a time, and not double.
	Tight bool
}

// Match reports whether the thing with a number has the key that is sought. It is asked only where the tag is right.
type Match func(number uint32) bool

// ByTag is the Match of a table whose keys are its tags.
func ByTag(uint32) bool { return true }

const leastCells = 64

// New returns a table that will be half full with so many keys.
func New(keys int) Table {
	if keys == 0 {
		return Table{}
	}
	return Table{cells: make([]atomic.Uint64, max(2*keys, leastCells))}
}

// Len returns the number of keys.
func (t *Table) Len() int { return t.used }

// home returns the first cell in which to look for a tag.
func (t *Table) home(tag uint32) int { return int(uint64(tag) * uint64(len(t.cells)) >> 32) }

func (t *Table) after(cell int) int {
	if cell+1 == len(t.cells) {
		return 0
	}
	return cell + 1
}

// Home returns the memory that a search for a tag reads first, or nil if there is none.
func (t *Table) Home(tag uint32) *atomic.Uint64 {
	if len(t.cells) == 0 {
		return nil
	}
	return &t.cells[t.home(tag)]
}

// find returns the key's cell and number or, with 0, the empty cell where it would go.
func (t *Table) find(tag uint32, match Match) (cell int, number uint32) {
	if len(t.cells) == 0 {
		return 0, 0
	}
	for i := t.home(tag); ; i = t.after(i) {
		if c := t.cells[i].Load(); c == 0 || uint32(c>>32) == tag && match(uint32(c)) {
			return i, uint32(c)
		}
	}
}

// Get returns a key's number, or 0.
func (t *Table) Get(tag uint32, match Match) uint32 {
	_, number := t.find(tag, match)
	return number
}

// Place is where a key is or would go. It is good until the table is next written.
type Place struct {
	cell int
	tag  uint32
	// Number is the key's, or 0 if the table lacks it.
	Number uint32
}

// Seek is Get for a key that is about to be Set.
func (t *Table) Seek(tag uint32, match Match) Place {
	if 3*t.used >= 2*len(t.cells) {
		more := len(t.cells)
		if t.Tight {
			more /= 4
		}
		t.move(max(len(t.cells)+more, leastCells))
	}
	cell, number := t.find(tag, match)
	return Place{cell, tag, number}
}

// Set gives a key a number.
func (t *Table) Set(p Place, number uint32) {
	if p.Number == 0 {
		t.used++
	}
	t.cells[p.cell].Store(uint64(p.tag)<<32 | uint64(number))
}

// Detach moves the table to new memory, so that its copies see no later write.
func (t *Table) Detach() { t.move(len(t.cells)) }

func (t *Table) move(size int) {
	old := t.cells
	t.cells = make([]atomic.Uint64, size)
	for i := range old {
		if c := old[i].Load(); c != 0 {
			j := t.home(uint32(c >> 32))
			for t.cells[j].Load() != 0 {
				j = t.after(j)
			}
			t.cells[j].Store(c)
		}
	}
}

// Take removes a key and returns its number, or 0.
func (t *Table) Take(tag uint32, match Match) uint32 {
	hole, number := t.find(tag, match)
	if number == 0 {
		return 0
	}
	// Move back each later key that a search could no longer reach across the hole.
	for i := t.after(hole); t.cells[i].Load() != 0; i = t.after(i) {
		if c := t.cells[i].Load(); t.distance(t.home(uint32(c>>32)), i) >= t.distance(hole, i) {
			t.cells[hole].Store(c)
			hole = i
		}
	}
	t.cells[hole].Store(0)
	t.used--
	return number
}

// distance is the steps that a search takes from one cell to another.
func (t *Table) distance(from, to int) int {
	if to < from {
		to += len(t.cells)
	}
	return to - from
}

// Clear removes every key, and keeps the memory.
func (t *Table) Clear() {
	if t.used > 0 {
		clear(t.cells)
		t.used = 0
	}
}

// Numbers yields every key's number, in no order.
func (t *Table) Numbers() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for i := range t.cells {
			if c := t.cells[i].Load(); c != 0 && !yield(uint32(c)) {
				return
			}
		}
	}
}
