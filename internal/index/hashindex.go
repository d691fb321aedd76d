package index

import "hash/maphash"

// tagSeed is secret, so that nobody can choose keys that crowd one cell.
var tagSeed = maphash.MakeSeed()

// tagOf returns a hash of key that is never 0.
func tagOf(key []byte) uint32 { return uint32(maphash.Bytes(tagSeed, key)) | 1<<31 }

// hashIndex finds a memtable's entries by key. It keeps only the keys' tags, and
// asks the caller whether an entry with the right tag has the right key. The zero
// value is empty.
type hashIndex struct {
	cells []hashCell // a power of two of them, at most three quarters used
	used  int
}

type hashCell struct {
	tag uint32 // 0 in an empty cell
	at  uint32
}

// find returns the key's cell, or the empty one where it would go. There must be cells.
func (h *hashIndex) find(tag uint32, hasKey func(at uint32) bool) *hashCell {
	mask := uint32(len(h.cells) - 1)
	for i := tag & mask; ; i = (i + 1) & mask {
		if cell := &h.cells[i]; cell.tag == 0 || cell.tag == tag && hasKey(cell.at) {
			return cell
		}
	}
}

// mayHold reports whether any key has the tag.
func (h *hashIndex) mayHold(tag uint32) bool {
	return h.used > 0 && h.find(tag, func(uint32) bool { return true }).tag != 0
}

// claim returns the key's cell. If it has to take a new one, the caller must set its at.
func (h *hashIndex) claim(tag uint32, hasKey func(at uint32) bool) (cell *hashCell, found bool) {
	if 4*h.used >= 3*len(h.cells) {
		h.grow()
	}
	cell = h.find(tag, hasKey)
	if found = cell.tag != 0; !found {
		cell.tag = tag
		h.used++
	}
	return cell, found
}

func (h *hashIndex) grow() {
	const leastCells = 64
	old := h.cells
	h.cells = make([]hashCell, max(2*len(old), leastCells))
	for _, cell := range old {
		if cell.tag != 0 {
			*h.find(cell.tag, func(uint32) bool { return false }) = cell
		}
	}
}
