package store

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"time"

	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/pause"
	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/pool"
)

// The scrubber reads this much of the log each tick, and rests between passes.
const (
	scrubBytes = 4 << 20
	scrubTick  = 2 * time.Second
	scrubRest  = time.Hour
)

// scrub looks for damage in what nobody is reading, so that it is repaired
// while peers still have sound copies.
func (s *Store) scrub(ctx context.Context) {
	s.scrubEvery(ctx, scrubTick, scrubRest)
}

// scrubEvery outlasts any error but damage.
func (s *Store) scrubEvery(ctx context.Context, tick, rest time.Duration) {
	for s.Err() == nil {
		if err := s.scrubPass(ctx, tick); err != nil && cmp.Or(ctx.Err(), s.Err()) == nil {
			s.options.Log.Warn("the search for damage was cut short, and will begin again", "cause", err)
		}
		if pause.For(ctx, rest) != nil {
			return
		}
	}
}

// scrubPass reads the pool, the list of dropped records, the dictionaries, every record, and then the whole index. It starts at a random
// claim, so that a node that restarts often still covers its whole log.
func (s *Store) scrubPass(ctx context.Context, tick time.Duration) error {
	unpaced := scrubBytes
	err := s.eachOrphan(func(w *pool.Waiting) error {
		if unpaced += w.Block.Size(); unpaced < scrubBytes {
			return nil
		}
		unpaced = 0
		return pause.For(ctx, tick)
	})
	if err := errors.Join(err, s.rereadPool(false)); err != nil {
		return err
	}
	if err := s.mendFromMemory(); err != nil && !disk.IsUnwritable(err) {
		return err
	}
	extent := s.now().ledger.Extent // once, since a later snapshot may hold more claims than this one has had
	end := extent.Head.Claims
	start := end - rand.Uint64N(extent.Held()+1)
	for _, part := range [][2]uint64{{start, end}, {0, start}} {
		for seq := part[0]; seq < part[1]; {
			if err := pause.For(ctx, tick); err != nil {
				return err
			}
			var err error
			seq, err = s.readRecords(seq, part[1])
			if err != nil && !errors.Is(err, ErrMending) {
				return err
			}
		}
	}
	return s.health.judgeRead(s.db.Check(ctx))
}

// mendFromMemory reads the list of dropped records and the dictionaries, and writes again any that is damaged.
func (s *Store) mendFromMemory() error {
	mended := func(problem string) { s.options.Log.Warn("repairing the store", "problem", problem) }
	return errors.Join(s.log.MendDropped(mended), s.log.MendDictionaries(mended))
}

// readRecords reads about scrubBytes of the log's claims from seq on, and returns the first that it has not tried.
func (s *Store) readRecords(seq, end uint64) (next uint64, err error) {
	err = s.readLedger(func(r ledger.Reader) (err error) {
		r = r.ReusingReader().With(blocklog.Coded)
		for bytes := 0; bytes < scrubBytes && seq < end && err == nil; {
			from := r.Next(seq)
			seq = min(from+admitBlocks, end)
			err = r.Each(from, seq, func(record blocklog.Record) error { bytes += record.Size(); return nil })
		}
		return err
	})
	return seq, err
}

// ReadBack is one step of a search for damage that does not rest, over the pool and then the log.
// The first step is from 0. It returns where the next begins, or 0 after the last.
func (s *Store) ReadBack(from uint64) (next uint64, err error) {
	if from == 0 {
		if err := s.beginReadBack(); err != nil {
			return 0, err
		}
	}
	end := s.now().ledger.Head.Claims
	next, err = s.readRecords(from, end)
	if next >= end {
		next = 0
	}
	return next, cmp.Or(s.Err(), err)
}

// beginReadBack has the system forget its copies of both logs, which would hide damage to the disk, and reads all but the accepted claims.
func (s *Store) beginReadBack() error {
	o := &s.options
	err := errors.Join(s.Sync(), disk.EvictAll(o.FS, filepath.Join(o.Dir, logDir)), disk.EvictAll(o.FS, filepath.Join(o.Dir, pendingDir)))
	return errors.Join(err, s.mendFromMemory(), s.eachOrphan(func(*pool.Waiting) error { return nil }))
}
