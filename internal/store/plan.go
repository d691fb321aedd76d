package store

import (
	"encoding/binary"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/store/tally"
)

// plan is the blocks that one write to the log will accept, parents first: at most
// admitBlocks. Nothing is indexed until that write has succeeded.
type plan struct {
	first   uint64 // the seq that the first block will get
	entries []*tally.Entry
	records []blocklog.Record
	sources []uint64
	parents []uint64 // the memory of the entries' Parents
	// cells is a hash table of positions in entries, counted from 1. Ids end in
	// a hash, and a plan is too short for crowding the table to be worth anything.
	cells [4 * admitBlocks]uint16
	used  []*uint16
}

// start empties the plan.
func (p *plan) start(first uint64) {
	for _, cell := range p.used {
		*cell = 0
	}
	clear(p.entries)
	clear(p.records)
	p.sources = p.sources[:0]
	p.first, p.entries, p.records, p.parents, p.used = first, p.entries[:0], p.records[:0], p.parents[:0], p.used[:0]
}

// seqs returns room for so many seqs, until the next start.
func (p *plan) seqs(n int) []uint64 {
	if len(p.parents)+n > cap(p.parents) {
		p.parents = make([]uint64, 0, 2*(cap(p.parents)+n))
	}
	p.parents = p.parents[:len(p.parents)+n]
	return p.parents[len(p.parents)-n:]
}

// cell returns the cell that holds id, or the empty one where it would go.
func (p *plan) cell(id *claim.ID) *uint16 {
	i := int(binary.BigEndian.Uint16(id[claim.IDSize-2:])) % len(p.cells)
	for p.cells[i] != 0 && p.entries[p.cells[i]-1].ID != *id {
		i = (i + 1) % len(p.cells)
	}
	return &p.cells[i]
}

// add gives a block the outcome that it will have if the plan is carried out.
func (p *plan) add(c *candidate) {
	c.Seq = p.first + uint64(len(p.entries))
	c.result.Status, c.result.Seq = Accepted, c.Seq
	cell := p.cell(&c.ID)
	p.sources = append(p.sources, c.source)
	p.entries, p.records = append(p.entries, &c.Entry), append(p.records, blocklog.Record{Block: c.block})
	*cell, p.used = uint16(len(p.entries)), append(p.used, cell)
}

// seqOf returns the seq that a block will get.
func (p *plan) seqOf(id *claim.ID) (seq uint64, planned bool) {
	position := *p.cell(id)
	return p.first + uint64(position) - 1, position != 0
}
