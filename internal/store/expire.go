package store

import (
	"context"
	"errors"

	"tallowreach.example/echomem/internal/store/tally"
)

// repairsInTurn and blocksInTurn keep each turn of the writer to a few milliseconds.
const repairsInTurn, blocksInTurn = 512, 32

// planDrop works out what dropping some claims needs, and does as much as can be done beforehand.
func (d *dropper) planDrop(ctx context.Context, doomed Doomed) (plan *tally.DropPlan, err error) {
	err = d.read(func(p tally.Pinned) (err error) {
		ix := tally.Read(p)
		plan, err = ix.PlanDrop(ctx, doomed.Seqs, func(batch *tally.Repairs) (err error) {
			for done := false; !done && err == nil; {
				err = d.repair(ctx, func(w *tally.Writer) (err error) { done, err = w.Thin(batch, repairsInTurn); return err })
			}
			return err
		})
		return err
	})
	return plan, err
}

// dropAsPlanned is drop, with the tally put right. The doomed must include every claim that cites one of them, and no retraction.
// spare runs as the writer just before the drop, and takes out of doomed.Seqs whatever the claims that have come since need.
func (d *dropper) dropAsPlanned(ctx context.Context, plan *tally.DropPlan, doomed Doomed, spare func(tally.Pinned) error) error {
	err := d.drop(func(w *tally.Writer, now tally.Pinned) (Doomed, error) {
		if err := spare(now); err != nil {
			return doomed, err
		}
		if err := w.Drop(plan, doomed.Seqs); err != nil {
			return doomed, d.health.fail(err)
		}
		return doomed, nil
	})
	for done := false; !done && err == nil; {
		var weeded []tally.Weeded
		err = d.read(func(p tally.Pinned) (err error) {
			ix := tally.Read(p)
			weeded, done, err = ix.Weed(plan, blocksInTurn)
			return err
		})
		if err == nil {
			err = d.repair(ctx, func(w *tally.Writer) error { w.Replace(weeded); return nil })
		}
	}
	return err
}

// repair makes a change to the tally that changes no answer. It needs no room on the disk.
func (d *dropper) repair(ctx context.Context, change func(*tally.Writer) error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	// A large collection repairs more than should gather in memory.
	if err := d.checkpoints.takeIfDue(whileCollecting); err != nil && !errors.Is(err, ErrUnwritable) {
		return err
	}
	return d.writer.turn(func(w *writer) error {
		if err := change(w.tally); err != nil {
			return d.health.fail(err)
		}
		w.publish()
		return nil
	})
}
