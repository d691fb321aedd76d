package store

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/index"
	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/tally"
)

// Doomed is the claims that a Drop takes.
type Doomed = ledger.Doomed

// Drop makes the store lack some claims, at once and all together. choose runs as
// the writer, so that no claim comes to cite one of them unseen, and must put the
// tally right for their going. If it has written to the tally, it must not fail.
//
// ErrUnwritable means that they are gone but could come back after a crash, or else that choose did not run.
// Drop works on a full disk, and Reclaim then makes room.
func (s *Store) Drop(choose func(w *tally.Writer, now tally.Pinned) (Doomed, error)) error {
	s.collecting.Lock()
	defer s.collecting.Unlock()
	c := s.checkpoints
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.logDrop(); err != nil { // the last one, if that found no room
		return err
	}
	err := s.writer.turn(func(w *writer) error {
		return s.Read(func(now tally.Pinned) error {
			doomed, err := choose(w.tally, now)
			if err != nil {
				return err
			}
			if doomed.Before > s.DroppedBefore() {
				s.droppedBefore.Store(doomed.Before)
				c.unlogged = &Doomed{Seqs: roaring64.New(), Before: doomed.Before}
			}
			if doomed.Seqs == nil || doomed.Seqs.IsEmpty() {
				return nil
			}
			if err := w.ledger.Drop(doomed); err != nil {
				return s.health.fail(err)
			}
			c.unlogged = &doomed
			w.publish()
			return nil
		})
	})
	if err != nil || c.unlogged == nil {
		return err
	}
	if c.unlogged.Seqs.IsEmpty() {
		return c.logDrop()
	}
	return c.takeLocked()
}

// DroppedBefore returns the greatest Before of any Drop, even one that took nothing. It outlives the index.
func (s *Store) DroppedBefore() uint64 { return s.droppedBefore.Load() }

// proposeDrop prepares the log for the last Drop, if it has yet to hear, and returns the serial that an index must be committed with.
// After a crash, the log then follows the index. It needs mu.
func (c *checkpoints) proposeDrop() (serial uint64, err error) {
	if c.unlogged == nil {
		return c.writer.log.Serial(), nil
	} else if c.proposed != nil {
		return *c.proposed, nil
	}
	var spans []blocklog.Span
	_, err = c.ranges.refresh() // while the ids are still in their table
	if err == nil {
		err = c.ranges.read(func(p tally.Pinned) (err error) { spans, err = p.Ledger.Spans(c.unlogged.Seqs); return err })
	}
	if err == nil {
		serial, err = c.writer.log.Propose(spans, c.unlogged.Before)
	}
	if err == nil {
		c.proposed = &serial
	}
	return serial, c.health.judgeWrite(err)
}

// logDrop carries out the last Drop in the log, if that is yet to be done. It comes after the index's commit, unless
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

// Tracer knows what the tally keeps for whom.
type Tracer interface {
	// Dead returns the test for one of the tally's tables, or nil if it has no dead
	// entries. If a key's newest entry is dead, its older ones must be. The test
	// also sees entries that are newer than p.
	Dead(p tally.Pinned, table string) func(key, value []byte) bool
	// Extents names the bytes that must last as long as a claim does, in columns without rows.
	Extents(p tally.Pinned, seq uint64, keep func(column string, offset, size uint64)) error
}

// Reclaim takes back the room of dropped claims, where there is enough to be worth
// copying the survivors. It changes no answer, and may be stopped and repeated at will.
func (s *Store) Reclaim(ctx context.Context, tracer Tracer) error {
	s.collecting.Lock()
	defer s.collecting.Unlock()
	s.checkpoints.mu.Lock()
	err := errors.Join(s.health.writeErr(), s.checkpoints.logDrop())
	s.checkpoints.mu.Unlock()
	if err == nil {
		err = s.readers.awaitEarlier(ctx)
	}
	if err == nil {
		err = s.health.judgeWrite(s.log.Reclaim(ctx, s.isSigned))
	}
	// The index comes second: it needs room, and may drop only what its last commit knows to be dead.
	if err == nil {
		err = s.resumeWrites()
	}
	if err == nil {
		err = s.dropGenerations(ctx, tracer)
	}
	if err == nil {
		err = s.checkpoints.take()
	}
	if err != nil {
		return err
	}
	return s.health.judgeWrite(s.sieve(ctx, tracer))
}

func (s *Store) isSigned(r blocklog.Record) bool {
	return s.checker.isSigned(r.Block)
}

func (s *Store) sieve(ctx context.Context, tracer Tracer) error {
	for _, table := range append(slices.Clip(indexTables), index.TableSpec{Name: index.Carried}) {
		err := s.Read(func(p tally.Pinned) error {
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
			return s.db.Sieve(ctx, table.Name, dead)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Running is a call that a collection may have to wait for.
type Running struct{ count *atomic.Int64 }

// Done ends the call.
func (r Running) Done() { r.count.Add(-1) }

// readers counts the calls that are running, in two eras.
type readers struct {
	era     atomic.Uint32
	running [2]atomic.Int64
}

func (r *readers) enter() Running {
	count := &r.running[r.era.Load()%2]
	count.Add(1)
	return Running{count}
}

// awaitEarlier returns once every call that began before this one has ended.
func (r *readers) awaitEarlier(ctx context.Context) error {
	for range r.running {
		for old := &r.running[(r.era.Add(1)-1)%2]; old.Load() > 0; {
			if err := sleep(ctx, time.Millisecond); err != nil {
				return err
			}
		}
	}
	return nil
}
