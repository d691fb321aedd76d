package store

import (
	"encoding/binary"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/hashtable"
	"tallowreach.example/echomem/internal/index"
	"tallowreach.example/echomem/internal/store/tally"
)

// A plan takes no further piece once it has this much.
const planBlocks, planBytes = 400, 384 << 10

// plan is the blocks that the writer will accept in one step, parents first. Nothing is indexed until it is in the log.
type plan struct {
	first   uint64 // the seq that the first block will get
	entries []*tally.Entry
	hints   []*index.Hint // of their ids
	records []blocklog.Record
	sources []uint64
	byID    hashtable.Table // positions in entries, counted from 1
	bytes   int
	mass    bool // as in Run

	// A plan that is made from a batch also has the blocks for the pool, and the pieces that nothing later needs.
	batch   *batch
	orphans []*candidate
	spent   []int
	err     error
}

// start empties the plan.
func (p *plan) start(first uint64) {
	p.mass = false
	p.byID.Clear()
	clear(p.entries)
	clear(p.records)
	clear(p.hints)
	clear(p.orphans)
	p.batch, p.orphans, p.spent, p.bytes, p.err = nil, p.orphans[:0], p.spent[:0], 0, nil
	p.first, p.entries, p.hints, p.records, p.sources = first, p.entries[:0], p.hints[:0], p.records[:0], p.sources[:0]
}

// tagOf needs no secret: an id ends in a hash, and a plan is too short for crowding its table to be worth anything.
func tagOf(id *claim.ID) uint32 { return binary.BigEndian.Uint32(id[claim.IDSize-4:]) }

func (p *plan) has(id *claim.ID) hashtable.Match {
	return func(position uint32) bool { return p.entries[position-1].ID == *id }
}

// add gives a block the outcome that it will have if the plan is carried out.
func (p *plan) add(c *candidate) {
	c.Seq = p.first + uint64(len(p.entries))
	c.result.Status, c.result.Seq = Accepted, c.Seq
	place := p.byID.Seek(tagOf(&c.ID), p.has(&c.ID))
	p.sources, p.hints = append(p.sources, c.source), append(p.hints, &c.hints[0])
	p.entries, p.records = append(p.entries, &c.Entry), append(p.records, blocklog.Record{Block: *c.block, Code: c.code})
	p.bytes += c.Size
	p.byID.Set(place, uint32(len(p.entries)))
}

// full reports whether the plan has as much as one step should take.
func (p *plan) full() bool {
	return len(p.entries)+len(p.orphans) >= planBlocks || p.bytes >= planBytes
}

// seqOf returns the seq that a block will get.
func (p *plan) seqOf(id *claim.ID) (seq uint64, planned bool) {
	position := p.byID.Get(tagOf(id), p.has(id))
	return p.first + uint64(position) - 1, position != 0
}
