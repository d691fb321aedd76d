package store

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"tallowreach.example/echomem/internal/index"
	"tallowreach.example/echomem/internal/store/tally"
)

// A generation ends at a checkpoint. Its row has the head then, and the length of each of indexColumns.
var generationsColumn = index.ColumnSpec{Name: "generations", Whole: true}

const (
	// A generation has at least this share of the claims held.
	generationShare = 32
	// Columns lose a prefix of generations once this share of its claims, and of its last generation's, is dropped.
	worthDropping = 0.5
	// carryBytes is about how much one turn of the writer carries forward.
	carryBytes = 64 << 10
)

func generationSize() uint64 { return 8 * uint64(1+len(indexColumns)) }

// endGeneration ends the present generation, if it is large enough.
func (w *writer) endGeneration() {
	tip := w.ledger.Tip()
	if tip.Head.Claims-w.generation <= tip.Held()/generationShare {
		return
	}
	w.generation = tip.Head.Claims
	row := binary.BigEndian.AppendUint64(nil, w.generation)
	for _, spec := range indexColumns {
		row = binary.BigEndian.AppendUint64(row, w.db.Column(spec.Name).Len())
	}
	w.db.Column(generationsColumn.Name).Append(row)
}

// lastWorthDropping returns the row of the last generation of the prefix that should go, or nil.
func lastWorthDropping(p tally.Pinned) (best []byte, err error) {
	column, first := p.Index.Column(generationsColumn.Name), p.Ledger.First()
	mostlyDead := func(from, to uint64) bool {
		return float64(p.Ledger.HeldBefore(to)-p.Ledger.HeldBefore(from)) <= (1-worthDropping)*float64(to-from)
	}
	// Rows are read from the newest back, so that those of generations that have gone are not.
	var later []byte
	for offset := column.Len(); ; offset -= generationSize() {
		row, end := make([]byte, generationSize()), first
		if offset > 0 {
			if err := column.ReadAt(row, offset-generationSize()); err != nil {
				return nil, err
			}
			end = max(binary.BigEndian.Uint64(row), first)
		}
		if later != nil {
			if to := binary.BigEndian.Uint64(later); mostlyDead(end, to) && mostlyDead(first, to) {
				return later, nil
			}
		}
		if later = row; end == first {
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
func (d *dropper) dropGenerations(ctx context.Context, tracer Tracer) error {
	var row []byte
	var seq uint64
	err := d.read(func(p tally.Pinned) (err error) {
		seq = p.Ledger.Next(p.Ledger.First())
		row, err = lastWorthDropping(p)
		return err
	})
	if row == nil || err != nil {
		return err
	}
	var extents []extent
	for end := binary.BigEndian.Uint64(row); seq < end; {
		err := d.read(func(p tally.Pinned) (err error) {
			extents, seq, err = gatherExtents(extents[:0], p, tracer, seq, end)
			return errors.Join(err, ctx.Err())
		})
		if err == nil {
			err = d.checkpoints.takeIfDue(whileCollecting)
		}
		if err == nil {
			err = d.write(func(w *writer) error {
				for _, e := range extents {
					w.db.Column(e.column).Carry(e.content, e.offset, e.owner)
				}
				w.publish()
				return nil
			})
		}
		if err != nil {
			return err
		}
	}
	return d.write(func(w *writer) error {
		for i, spec := range indexColumns {
			if !spec.Whole {
				w.db.Column(spec.Name).DropBefore(binary.BigEndian.Uint64(row[8*(1+i):]))
			}
		}
		w.publish()
		return nil
	})
}

// gatherExtents appends what some survivors need, from a held seq on, and returns the next.
func gatherExtents(extents []extent, p tally.Pinned, tracer Tracer, seq, end uint64) (_ []extent, next uint64, err error) {
	contents := make([]byte, 0, carryBytes+carryBytes/8)
	keep := func(column string, offset, size uint64) {
		if at := len(contents); size > 0 && err == nil {
			contents = slices.Grow(contents, int(size))[:at+int(size)]
			extents, err = append(extents, extent{column, offset, seq, contents[at:]}), p.Index.Column(column).ReadAt(contents[at:], offset)
		}
	}
	for ; seq < end && len(contents) < carryBytes && err == nil; seq = p.Ledger.Next(seq + 1) {
		for _, spec := range indexColumns {
			keep(spec.Name, seq*uint64(spec.Row), uint64(spec.Row))
		}
		if traceErr := tracer.Extents(p, seq, keep); traceErr != nil {
			return nil, 0, traceErr
		}
	}
	return extents, seq, err
}
