package store

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/blocklog"
)

// loadPool reads the pool's log back.
func (s *Store) loadPool(report func(problem string)) error {
	if err := s.pool.log.Recover(0); err != nil {
		return err
	}
	reportGap := func(problem string) {
		s.pool.hadGap = true
		report(problem)
	}
	return s.scanRecords(s.pool.log, 0, reportGap, func(c *candidate, r blocklog.Record) error {
		if s.pool.find(&c.ID) != 0 {
			return nil // copied by a compaction that did not finish
		}
		missing, err := s.placeAlone(c)
		if err == nil && c.Status != Duplicate {
			s.pool.park(s.pool.add(c, r.Position), missing)
		}
		return err
	})
}

// pooled reads the block in a slot.
func (s *Store) pooled(reader *blocklog.Reader, slot poolSlot) (*candidate, error) {
	record, err := s.pool.read(reader, slot)
	if err != nil {
		return nil, err
	}
	c := s.decodeRecord(record, false)
	if c == nil {
		return nil, fmt.Errorf("%w: %v is no claim", errPoolDamaged, record.Position)
	}
	return c, nil
}

// hold puts blocks with missing parents in the pool, or refuses them if it is at a budget.
func (s *Store) hold(orphans []*candidate) error {
	var fresh []*candidate
	var adding int64
	addingFor, seen := make(map[string]int64), make(map[claim.ID]bool)
	for _, c := range orphans {
		origin, cost := c.signer.Origin, charge(uint32(c.block.Size()))
		c.Status = Pending
		if seen[c.ID] {
			continue
		}
		if slot := s.pool.find(&c.ID); slot != 0 {
			if other, err := s.pooled(s.pool.log.Reader(), slot); err != nil {
				return err
			} else if other.ID != c.ID {
				c.refuse(ErrPoolFull) // another block has its key
			}
			continue
		}
		if s.pool.charged+adding+cost > s.options.PendingBytes ||
			s.pool.chargedTo(origin)+addingFor[origin]+cost > s.options.PendingBytesPerAgent {
			c.refuse(ErrPoolFull)
			continue
		}
		adding += cost
		addingFor[origin] += cost
		fresh, seen[c.ID] = append(fresh, c), true
	}
	if len(fresh) == 0 {
		return nil
	}
	records, err := s.appendTo(s.pool.log, fresh)
	for i := range records {
		s.pool.park(s.pool.add(fresh[i], records[i].Position), fresh[i].Missing)
	}
	return err
}

// release accepts one bounded batch of the blocks whose parent has come. It
// follows chains within the batch, so the worst order costs no more than the best.
func (s *Store) release() (err error) {
	p, reader := newPlan(s.head.claims, admitBlocks), s.pool.log.Reader()
	var taken []poolSlot
	defer func() {
		for _, slot := range taken {
			if err == nil {
				s.pool.remove(slot)
			} else {
				s.pool.makeReady(slot)
			}
		}
	}()
	for n, bytes := 0, 0; n < admitBlocks && bytes < admitBytes && s.pool.hasReady(); n++ {
		slot := s.pool.takeReady()
		taken = append(taken, slot)
		c, err := s.pooled(reader, slot)
		if err != nil {
			return err
		}
		bytes += c.block.Size()
		orphan, err := s.enter(c, p)
		if err != nil {
			return err
		}
		if orphan {
			taken = taken[:len(taken)-1]
			s.pool.park(slot, c.Missing)
		} else {
			s.pool.arrived(&c.ID)
		}
	}
	return s.accept(p, Released{})
}

// tendPool releases all that can be released, and then takes back the space.
func (s *Store) tendPool(ctx context.Context) error {
	wasteful := false
	for more := true; more; {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := s.makeRoom(); err != nil {
			return err
		}
		err := s.write(func() error {
			if err := s.release(); err != nil {
				return err
			}
			more = s.pool.hasReady()
			if s.pool.len() == 0 && s.pool.slots > poolChunk {
				s.pool.reset()
			}
			wasteful = s.pool.log.Bytes() > 2*s.pool.stored+min(leastPoolGarbage, s.options.segmentSize)
			return nil
		})
		if err != nil {
			return err
		}
	}
	if !wasteful {
		return nil
	}
	return s.compactPool(ctx)
}

// PurgePending discards one origin's waiting blocks or, for "", all of them, and returns how many.
func (s *Store) PurgePending(origin string) (purged int, err error) {
	err = s.write(func() error {
		purged = s.pool.drop(func(e *poolEntry) bool {
			return origin == "" || s.pool.accounts[e.account].origin == origin
		})
		return nil
	})
	if err != nil {
		return 0, err
	}
	signal(s.wantRelease)
	return purged, s.compactPool(context.Background())
}

// Wanted returns up to limit ids that blocks wait for and that the pool does not
// hold itself. In a large pool it looks at a different part each time.
func (s *Store) Wanted(limit int) (wanted []claim.ID) {
	const mostLists = 512
	_ = s.read(func() error { // a failure shows in Failed
		reader, cells := s.pool.log.Reader(), s.pool.waiting.cells
		start := rand.IntN(len(cells))
		for i, lists := 0, 0; i < len(cells) && lists < mostLists && len(wanted) < limit; i++ {
			slot := cells[(start+i)%len(cells)]
			if slot == 0 {
				continue
			}
			lists++
			c, err := s.pooled(reader, slot)
			if err != nil {
				return err
			}
			missing, err := s.placeAlone(c)
			if err != nil {
				return err
			}
			for _, id := range missing {
				if s.pool.find(&id) == 0 {
					wanted = append(wanted, id)
				}
			}
		}
		return nil
	})
	slices.SortFunc(wanted, claim.ID.Compare)
	wanted = slices.Compact(wanted)
	return wanted[:min(len(wanted), limit)]
}
