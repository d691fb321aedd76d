package store

import (
	"context"
	"errors"
)

var errBloated = errors.New("the index is mostly of dropped claims, and the disk has no room to shrink it in, so it will be rebuilt")

// triesBeforeRebuild is how many reclaims in a row, a second apart, must have found the disk full.
const triesBeforeRebuild = 10

// reclaiming returns the job that takes back the room of each drop. An index shrinks by copying, so where not even that fits, the store fails, and
// opens again with a new one.
func (s *Store) reclaiming(ctx context.Context) func() error {
	tries := 0
	return func() error {
		err := s.reclaim(ctx)
		tries++
		if !errors.Is(err, ErrFull) {
			tries = 0
		} else if tries >= triesBeforeRebuild && s.rebuildMakesRoom() {
			return s.health.fail(errBloated)
		}
		return err
	}
}

// rebuildMakesRoom reports whether a new index would take seconds to make, and let the store write again. That is never so of one
// from which nothing has been dropped.
func (s *Store) rebuildMakesRoom() bool {
	s.checkpoints.mu.Lock()
	defer s.checkpoints.mu.Unlock()
	l := s.now().ledger
	held, dead := l.Held(), l.Dropped-l.Base
	switch {
	case held > defaultMostUncommitted || s.checkpoints.unlogged != nil || s.health.writeErr() != nil:
		return false
	case s.checkpoints.failed.Load() && l.Dropped > s.checkpoints.dropped+held:
		return true // nothing shrinks until a commit fits, and this index has lost most of its claims since the last that did
	case !s.compactor.Cramped() || dead <= held:
		return false
	}
	written, owed := s.indexBytes()
	rebuilt := int64(float64(written+owed) * float64(held) / float64(held+dead))
	free, err := s.options.FS.Free(s.options.Dir)
	return err == nil && int64(free)+written-rebuilt >= probeBytes+s.health.reserveWanted()
}
