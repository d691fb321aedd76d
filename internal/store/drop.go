package store

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/seqset"
	"tallowreach.example/echomem/internal/store/tally"
)

// Doomed is the claims that a drop takes.
type Doomed = ledger.Doomed

// dropper takes claims out of the store, once something has chosen them, and then takes back their room.
type dropper struct {
	writer      *writer
	checkpoints *checkpoints
	health      *health

	read         func(func(tally.Pinned) error) error
	write        func(func(*writer) error) error
	awaitReaders func(context.Context) error // those that have begun
	resumeWrites func() error
	isSigned     func(claim.Block) bool

	mu     sync.Mutex    // held for a drop or a reclaim
	before atomic.Uint64 // see Store.DroppedBefore
}

// drop makes the store lack some claims, at once and all together. choose runs as
// the writer, so that no claim comes to cite one of them unseen, and must put the
// tally right for their going. If it has written to the tally, it must not fail.
//
// ErrUnwritable means that they are gone but could come back after a crash, or else that choose did not run.
// It works on a full disk, and reclaim then makes room.
func (d *dropper) drop(choose func(w *tally.Writer, now tally.Pinned) (Doomed, error)) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.checkpoints.drop(func(w *writer) (dropped *Doomed, err error) {
		err = d.read(func(now tally.Pinned) error {
			doomed, err := choose(w.tally, now)
			if err != nil {
				return err
			}
			if doomed.Before > d.before.Load() {
				d.before.Store(doomed.Before)
				dropped = &Doomed{Seqs: new(seqset.Set), Before: doomed.Before}
			}
			if doomed.Seqs == nil || doomed.Seqs.Len() == 0 {
				return nil
			}
			if err := w.ledger.Drop(doomed); err != nil {
				return d.health.fail(err)
			}
			dropped = &doomed
			w.publish()
			return nil
		})
		return dropped, err
	})
}

// drop runs a turn of the writer that may drop claims, with no checkpoint beside it, and makes what it returns durable.
func (c *checkpoints) drop(turn func(*writer) (*Doomed, error)) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.logDrop(); err != nil { // the last one, if that found no room
		return err
	}
	err := c.writer.turn(func(w *writer) (err error) { c.unlogged, err = turn(w); return err })
	if err != nil || c.unlogged == nil {
		return err
	}
	if c.unlogged.Seqs.Len() == 0 {
		return c.logDrop()
	}
	return c.takeLocked()
}

// DroppedBefore returns the greatest Before of any drop, even one that took nothing. It outlives the index.
func (s *Store) DroppedBefore() uint64 { return s.dropper.before.Load() }

// proposeDrop prepares the log for the last drop, if it has yet to hear, and returns the serial that an index must be committed with.
// After a crash, the log then follows the index. It needs mu.
func (c *checkpoints) proposeDrop() (serial uint64, err error) {
	if c.unlogged == nil {
		return c.writer.log.Serial(), nil
	} else if c.proposed != nil {
		return *c.proposed, nil
	}
	_, err = c.ranges.refresh() // while the ids are still in their table
	if err == nil {
		serial, err = c.writer.log.Propose(func(add func(blocklog.Span)) error {
			return c.ranges.read(func(p tally.Pinned) error { return p.Ledger.EachSpan(c.unlogged.Seqs, add) })
		}, c.unlogged.Before)
	}
	if err == nil {
		c.proposed = &serial
	}
	return serial, c.health.judgeWrite(err)
}

// logDrop carries out the last drop in the log, if that is yet to be done. It comes after the index's commit, unless
// the disk has no room for that. A crash then costs a rebuild. It needs mu.
func (c *checkpoints) logDrop() error {
	if c.unlogged == nil {
		return nil
	}
	_, err := c.proposeDrop()
	if err == nil {
		err = c.health.judgeWrite(c.writer.log.Adopt())
	}
	if err == nil {
		c.unlogged, c.proposed = nil, nil
	}
	return err
}

// finishDrop is logDrop for a caller that goes on to write.
func (c *checkpoints) finishDrop() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return errors.Join(c.health.writeErr(), c.logDrop())
}
