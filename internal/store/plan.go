package store

import (
	"encoding/binary"
	"math/bits"

	"tallowreach.example/echomem/claim"
)

// plan is the blocks that one write to the log will accept, parents first.
// Nothing is indexed until that write has succeeded. The zero value is empty.
type plan struct {
	first    uint32 // the seq that the first block will get
	accepted []*candidate
	// cells is a hash table of positions in accepted, counted from 1. Ids end in
	// a hash, and a plan is too short for crowding the table to be worth anything.
	cells []uint16
}

// newPlan returns a plan with room for so many blocks, at most admitBlocks.
func newPlan(first uint32, room int) *plan {
	return &plan{first, make([]*candidate, 0, room), make([]uint16, 4<<bits.Len(uint(room)))}
}

// cell returns the cell that holds id, or the empty one where it would go.
func (p *plan) cell(id *claim.ID) *uint16 {
	mask := len(p.cells) - 1
	i := int(binary.BigEndian.Uint16(id[claim.IDSize-2:])) & mask
	for p.cells[i] != 0 && p.accepted[p.cells[i]-1].ID != *id {
		i = (i + 1) & mask
	}
	return &p.cells[i]
}

func (p *plan) add(c *candidate) {
	p.accepted = append(p.accepted, c)
	*p.cell(&c.ID) = uint16(len(p.accepted))
}

// seqOf returns the seq that a block will get.
func (p *plan) seqOf(id *claim.ID) (seq uint32, planned bool) {
	if len(p.accepted) == 0 {
		return 0, false
	}
	position := *p.cell(id)
	return p.first + uint32(position) - 1, position != 0
}
