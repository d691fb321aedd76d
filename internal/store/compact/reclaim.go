package compact

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"tallowreach.example/echomem/internal/index"
	"tallowreach.example/echomem/internal/pause"
	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/ranges"
	"tallowreach.example/echomem/internal/store/tally"
)

// Reclaim takes back the room of dropped claims, where there is enough to be worth copying the
// survivors. It changes no answer, and may be stopped and repeated at will. It stops for a commit, which has it called again.
// All nodes reclaim at once, so it is slow unless it is urgent.
func (c *Compactor) Reclaim(ctx context.Context, urgent func() bool) error {
	c.busy.Lock()
	defer c.busy.Unlock()
	untilCommit, stop := context.WithCancel(ctx)
	defer stop()
	c.mu.Lock()
	giveWay := c.waiting > 0
	c.stopReclaim = stop
	c.mu.Unlock()
	if giveWay || !c.owed {
		return nil
	}
	paced := pause.Paced(untilCommit, urgent)
	err := c.reclaim(paced)
	if c.host.GiveUpReserve(err) { // the store may get that back only if the tables shrink first
		if err = c.shrinkTables(paced, new(tally.Tracer)); err == nil {
			err = c.reclaim(paced)
		}
	}
	if c.owed = err != nil; errors.Is(err, context.Canceled) {
		return ctx.Err()
	}
	return err
}

func (c *Compactor) reclaim(ctx context.Context) error {
	tracer := new(tally.Tracer)
	err := c.host.AwaitReaders(ctx)
	if err == nil {
		err = c.host.ReclaimLog(ctx)
	}
	// The index comes second: it needs room, and may drop only what its last commit knows to be dead.
	if err == nil {
		err = c.dropGenerations(ctx, tracer)
	}
	if err != nil {
		return err
	}
	return c.shrinkTables(ctx, tracer)
}

// change takes a turn of the writer that changes no answer, once the index has room for it.
func (c *Compactor) change(ctx context.Context, fn func()) error {
	if unwritable, err := c.host.Relieve(); cmp.Or(unwritable, err, ctx.Err()) != nil {
		return cmp.Or(unwritable, err, ctx.Err())
	}
	return c.host.Turn(func() error { fn(); return nil })
}

// shrinkTables needs no turn of the writer but a checkpoint's, so it works while the store takes no claims.
func (c *Compactor) shrinkTables(ctx context.Context, tracer *tally.Tracer) error {
	if err := c.host.Checkpoint(); err != nil {
		return err
	}
	for _, table := range append(slices.Clip(c.Tables), index.TableSpec{Name: index.Carried}) {
		var sift index.Sifter
		err := c.host.Read(func(p tally.Pinned) error {
			switch table.Name {
			case ranges.Table.Name:
			case ledger.IDsTable:
				sift = index.Unless(p.Ledger.IsDead)
			case index.Carried:
				sift = index.Unless(func(key, _ []byte) bool { return p.Ledger.WasDropped(index.OwnerOf(key)) })
			default:
				if sift = tracer.Sifter(p, table.Name); sift == nil {
					return nil
				}
			}
			return c.DB.Sieve(ctx, table.Name, sift)
		})
		if err != nil {
			return err
		}
	}
	return c.DB.Repack(ctx)
}
