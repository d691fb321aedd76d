package compact

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/index"
	"tallowreach.example/echomem/internal/pause"
	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/ranges"
	"tallowreach.example/echomem/internal/store/tally"
)

// Reclaim takes back the room of dropped claims, where there is enough to be worth copying the
// survivors. It changes no answer, and may be stopped and repeated at will. It stops for a commit, which has it called again.
// All nodes reclaim at once, so it passes the gate for bulk work unless it is urgent.
func (c *Compactor) Reclaim(ctx context.Context, urgent func() bool) error {
	c.busy.Lock()
	defer c.busy.Unlock()
	untilCommit, stop := context.WithCancel(ctx)
	defer stop()
	c.mu.Lock()
	giveWay := c.waiting > 0
	c.stopReclaim = stop
	c.mu.Unlock()
	if giveWay || !c.Owes() {
		return nil
	}
	paced := pause.Paced(untilCommit, urgent)
	err := c.reclaim(paced)
	if c.host.IsFull(err) { // the store may get its reserve back only if the tables shrink first
		if err = c.host.WithReserve(func() error { return c.shrinkAlone(paced) }); err == nil {
			err = c.reclaim(paced)
		}
	}
	c.owed.Store(err != nil)
	if err == nil {
		c.arrears.Store(0)
	} else if errors.Is(err, context.Canceled) {
		return ctx.Err()
	}
	return err
}

func (c *Compactor) reclaim(ctx context.Context) error {
	err := c.host.AwaitReaders(ctx)
	if err == nil {
		err = c.host.ReclaimLog(ctx)
	}
	// The index comes second: it needs room, and may drop only what its last commit knows to be dead.
	if err != nil {
		return err
	}
	return c.reclaimIndex(ctx)
}

// ReclaimIndex takes back the index's room alone, so that dropped claims fit if they return from the log.
func (c *Compactor) ReclaimIndex(ctx context.Context) error {
	c.busy.Lock()
	defer c.busy.Unlock()
	if !c.Owes() {
		return nil
	} else if err := c.host.AwaitReaders(ctx); err != nil {
		return err
	}
	return c.reclaimIndex(ctx)
}

func (c *Compactor) reclaimIndex(ctx context.Context) error {
	tracer := new(tally.Tracer)
	err := c.dropGenerations(ctx, tracer)
	if err == nil {
		err = c.host.Checkpoint()
	}
	if err == nil && !c.host.Roomy() { // a merge hides its runs from the sieve, and may then find no room itself
		err = c.DB.AwaitMerges(ctx)
	}
	if err != nil {
		return err
	}
	return c.shrinkTables(ctx, tracer)
}

// shrinkAlone shrinks the tables of a store that takes no claims. A merge would take room, and hide its runs from the sieve.
func (c *Compactor) shrinkAlone(ctx context.Context) error {
	err := c.DB.AwaitMerges(ctx)
	if err == nil {
		err = c.host.Checkpoint()
	}
	if err == nil {
		err = c.DB.AwaitMerges(ctx)
	}
	if err != nil {
		return err
	}
	return c.shrinkTables(ctx, new(tally.Tracer))
}

// change takes a turn of the writer that changes no answer, once the index has room for it.
func (c *Compactor) change(ctx context.Context, fn func()) error {
	if unwritable, err := c.host.Relieve(); cmp.Or(unwritable, err, ctx.Err()) != nil {
		return cmp.Or(unwritable, err, ctx.Err())
	}
	return c.host.Turn(func() error { fn(); return nil })
}

// shrinkTables follows a checkpoint. It needs no turn of the writer. A table that finds no room holds up no other.
func (c *Compactor) shrinkTables(ctx context.Context, tracer *tally.Tracer) error {
	var full error
	for _, table := range append(slices.Clip(c.Tables), index.TableSpec{Name: index.Carried}) {
		var sift index.Sifter
		err := c.host.Read(func(p tally.Pinned) error {
			switch table.Name {
			case ranges.Table.Name:
			case ledger.IDsTable:
				sift = index.Unless(p.Ledger.DeadBut(c.remembered(p.Ledger.Tip)))
			case index.Carried:
				sift = index.Unless(func(key, _ []byte) bool { return p.Ledger.WasDropped(index.OwnerOf(key)) })
			default:
				if sift = tracer.Sifter(p, table.Name); sift == nil {
					return nil
				}
			}
			return c.DB.Sieve(ctx, table.Name, sift)
		})
		if disk.IsFull(err) {
			full = err
		} else if err != nil {
			return err
		}
	}
	err := cmp.Or(c.DB.Repack(ctx), full)
	c.cramped.Store(disk.IsFull(err))
	return err
}

// Cramped reports whether the index has runs that are worth shrinking, and the last try found no room for that.
func (c *Compactor) Cramped() bool { return c.cramped.Load() }
