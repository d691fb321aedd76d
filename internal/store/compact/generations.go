package compact

import (
	"context"
	"encoding/binary"
	"slices"

	"tallowreach.example/echomem/internal/index"
	"tallowreach.example/echomem/internal/store/tally"
)

// Generations is a column with a row for each checkpoint that ended a generation: the head then, and the length of each column.
var Generations = index.ColumnSpec{Name: "generations", Whole: true}

const (
	// A generation has at least this share of the claims held.
	generationShare = 32
	// Columns lose a prefix of generations once this share of its claims, and of its last generation's, is dropped.
	worthDropping = 0.7
	// carryBytes is about how much one turn of the writer carries forward.
	carryBytes = 64 << 10
)

// EndGeneration ends the generation that began at a seq, if it is large enough, and returns where the present one began.
// The writer calls it at a checkpoint.
func (c *Compactor) EndGeneration(began uint64) uint64 {
	tip := c.Ledger.Tip()
	if tip.Head.Claims-began <= tip.Held()/generationShare {
		return began
	}
	row := binary.BigEndian.AppendUint64(nil, tip.Head.Claims)
	for _, spec := range c.Columns {
		row = binary.BigEndian.AppendUint64(row, c.DB.Column(spec.Name).Len())
	}
	c.DB.Column(Generations.Name).Append(row)
	return tip.Head.Claims
}

// lastWorthDropping returns the row of the last generation of the prefix that should go, or nil.
func (c *Compactor) lastWorthDropping(p tally.Pinned) (best []byte, err error) {
	column, first, size := p.Index.Column(Generations.Name), p.Ledger.First(), 8*uint64(1+len(c.Columns))
	mostlyDead := func(from, to uint64) bool {
		return float64(p.Ledger.HeldBefore(to)-p.Ledger.HeldBefore(from)) <= (1-worthDropping)*float64(to-from)
	}
	// Rows are read from the newest back, so that those of generations that have gone are not.
	var later []byte
	for offset := column.Len(); ; offset -= size {
		row, end := make([]byte, size), first
		if offset > 0 {
			if err := column.ReadAt(row, offset-size); err != nil {
				return nil, err
			}
			end = max(binary.BigEndian.Uint64(row), first)
		}
		if later != nil {
			if to := binary.BigEndian.Uint64(later); mostlyDead(end, to) && mostlyDead(first, to) {
				return later, nil
			}
		}
		later = row
		if end == first {
			return nil, nil
		}
	}
}

// extent is some bytes of a column that are to outlive its prefix.
type extent struct {
	column        string
	offset, owner uint64
	content       []byte
}

// dropGenerations drops the columns' oldest generations, once it has carried their survivors forward. The next checkpoint frees their room.
func (c *Compactor) dropGenerations(ctx context.Context, tracer *tally.Tracer) error {
	var row []byte
	var seq uint64
	err := c.host.Read(func(p tally.Pinned) (err error) {
		seq = p.Ledger.Next(p.Ledger.First())
		row, err = c.lastWorthDropping(p)
		return err
	})
	if row == nil || err != nil {
		return err
	}
	var extents []extent
	for end := binary.BigEndian.Uint64(row); seq < end; {
		err := c.host.Read(func(p tally.Pinned) (err error) {
			extents, seq, err = c.gatherExtents(extents[:0], p, tracer, seq, end)
			return err
		})
		if err == nil {
			err = c.change(ctx, func() {
				for _, e := range extents {
					c.DB.Column(e.column).Carry(e.content, e.offset, e.owner)
				}
			})
		}
		if err != nil {
			return err
		}
	}
	return c.change(ctx, func() {
		for i, spec := range c.Columns {
			if !spec.Whole {
				c.DB.Column(spec.Name).DropBefore(binary.BigEndian.Uint64(row[8*(1+i):]))
			}
		}
	})
}

// gatherExtents appends what some survivors need, from a held seq on, and returns the next.
func (c *Compactor) gatherExtents(extents []extent, p tally.Pinned, tracer *tally.Tracer, seq, end uint64) (_ []extent, next uint64, err error) {
	contents := make([]byte, 0, carryBytes+carryBytes/8)
	keep := func(column string, offset, size uint64) {
		at := len(contents)
		if size > 0 && err == nil {
			contents = slices.Grow(contents, int(size))[:at+int(size)]
			extents, err = append(extents, extent{column, offset, seq, contents[at:]}), p.Index.Column(column).ReadAt(contents[at:], offset)
		}
	}
	for ; seq < end && len(contents) < carryBytes && err == nil; seq = p.Ledger.Next(seq + 1) {
		for _, spec := range c.Columns {
			keep(spec.Name, seq*uint64(spec.Row), uint64(spec.Row))
		}
		if traceErr := tracer.Extents(p, seq, keep); traceErr != nil {
			return nil, 0, traceErr
		}
	}
	return extents, seq, err
}
