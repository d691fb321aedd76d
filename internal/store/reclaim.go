package store

import (
	"context"
	"slices"

	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/index"
	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/tally"
)

// Tracer knows what the tally keeps for whom.
type Tracer interface {
	// Dead returns the test for one of the tally's tables, or nil if it has no dead
	// entries. If a key's newest entry is dead, its older ones must be. The test
	// also sees entries that are newer than p.
	Dead(p tally.Pinned, table string) func(key, value []byte) bool
	// Extents names the bytes that must last as long as a claim does, in columns without rows.
	Extents(p tally.Pinned, seq uint64, keep func(column string, offset, size uint64)) error
}

// reclaim takes back the room of dropped claims, where there is enough to be worth
// copying the survivors. It changes no answer, and may be stopped and repeated at will.
func (d *dropper) reclaim(ctx context.Context, tracer Tracer) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	err := d.checkpoints.finishDrop()
	if err == nil {
		err = d.awaitReaders(ctx)
	}
	if err == nil {
		err = d.health.judgeWrite(d.writer.log.Reclaim(ctx, func(r blocklog.Record) bool { return d.isSigned(r.Block) }))
	}
	// The index comes second: it needs room, and may drop only what its last commit knows to be dead.
	if err == nil {
		err = d.resumeWrites()
	}
	if err == nil {
		err = d.dropGenerations(ctx, tracer)
	}
	if err == nil {
		err = d.checkpoints.take()
	}
	if err != nil {
		return err
	}
	return d.health.judgeWrite(d.sieve(ctx, tracer))
}

func (d *dropper) sieve(ctx context.Context, tracer Tracer) error {
	for _, table := range append(slices.Clip(indexTables), index.TableSpec{Name: index.Carried}) {
		err := d.read(func(p tally.Pinned) error {
			var dead func(key, value []byte) bool
			switch table.Name {
			case rangesTable.Name:
			case ledger.IDsTable:
				dead = p.Ledger.IsDead
			case index.Carried:
				dead = func(key, _ []byte) bool { return p.Ledger.WasDropped(index.OwnerOf(key)) }
			default:
				if dead = tracer.Dead(p, table.Name); dead == nil {
					return nil
				}
			}
			return d.writer.db.Sieve(ctx, table.Name, dead)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
