package store

import (
	"errors"
	"math"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/blocklog"
)

// One hold of the write lock takes about this much.
const admitBlocks, admitBytes = 512, 1 << 20

var errTooManyClaims = errors.New("the store holds as many claims as it can number")

// admitAll gives an outcome to each of some verified blocks, which are in id order.
func (s *Store) admitAll(sound []*candidate, o IngestOptions) error {
	for len(sound) > 0 {
		n, bytes := 0, 0
		for ; n < min(len(sound), admitBlocks) && bytes < admitBytes; n++ {
			bytes += sound[n].block.Size()
		}
		if err := s.makeRoom(); err != nil {
			return err
		}
		if err := s.write(func() error { return s.admit(sound[:n], o) }); err != nil {
			return err
		}
		sound = sound[n:]
	}
	return nil
}

// admit accepts, pools or refuses each block. The caller holds the write lock.
func (s *Store) admit(candidates []*candidate, o IngestOptions) error {
	p := newPlan(s.head.claims, len(candidates))
	var orphans []*candidate
	for _, c := range candidates {
		switch orphan, err := s.enter(c, p); {
		case err != nil:
			return err
		case orphan && o.RefuseMissing:
			c.refuse(ErrMissingParents)
		case orphan:
			orphans = append(orphans, c)
		}
	}
	if err := s.accept(p, o.Tag); err != nil {
		return err
	}
	freed := len(p.accepted) > 0 && s.pool.hasReady()
	if freed {
		signal(s.wantRelease) // whatever becomes of the orphans
	}
	if err := s.hold(orphans); err != nil || !freed {
		return err
	}
	// A few waiting descendants are accepted before the caller hears of their
	// parent. The worker does the rest, and tries again if there is no room.
	if err := s.judge(s.release()); !errors.Is(err, ErrFull) {
		return err
	}
	return nil
}

// enter adds a block to a plan, unless it is a duplicate or an orphan.
func (s *Store) enter(c *candidate, p *plan) (orphan bool, err error) {
	missing, err := s.place(c, p)
	if err == nil && c.Status != Duplicate && len(missing) == 0 {
		p.add(c)
	}
	return len(missing) > 0, err
}

// place finds a block's parents among the accepted and the planned, and returns
// those that are in neither. It marks a block that is itself in either as Duplicate.
func (s *Store) place(c *candidate, p *plan) (missing []claim.ID, err error) {
	find := func(id *claim.ID) (uint32, bool, error) {
		if seq, planned := p.seqOf(id); planned {
			return seq, true, nil
		}
		return s.ix.seqOf(id)
	}
	if _, held, err := find(&c.ID); held || err != nil {
		c.Status = Duplicate
		return nil, err
	}
	c.Missing = nil
	if c.parents == nil {
		c.parents = make([]parent, len(c.claim.Parents))
	}
	for i := range c.parents {
		if c.parents[i].read {
			continue
		}
		var held bool
		if c.parents[i].seq, held, err = find(&c.claim.Parents[i]); err != nil {
			return nil, err
		} else if !held {
			c.Missing = append(c.Missing, c.claim.Parents[i])
		}
	}
	return c.Missing, nil
}

// placeAlone is place for a block that is in no plan.
func (s *Store) placeAlone(c *candidate) (missing []claim.ID, err error) {
	return s.place(c, new(plan))
}

// accept carries out a plan: the log first, then the index.
func (s *Store) accept(p *plan, tag any) error {
	n := len(p.accepted)
	if n == 0 {
		return nil
	}
	if uint64(s.head.claims)+uint64(n) >= math.MaxUint32 {
		return errors.Join(ErrFull, errTooManyClaims)
	}
	records, err := s.appendTo(s.log, p.accepted)
	if err != nil {
		return err
	}
	news := Acceptance{tag, make([]claim.ID, n), make([]claim.Block, n)}
	for i, c := range p.accepted {
		if err := s.apply(c, records[i]); err != nil {
			return s.fail(err)
		}
		c.Status, news.IDs[i], news.Blocks[i] = Accepted, c.ID, c.block
	}
	if s.onAccept != nil {
		s.onAccept(news)
	}
	s.announce()
	if s.checkpointDue(1) {
		signal(s.wantCheckpoint)
	}
	return nil
}

func (s *Store) appendTo(log *blocklog.Log, candidates []*candidate) ([]blocklog.Record, error) {
	records := make([]blocklog.Record, len(candidates))
	for i, c := range candidates {
		records[i].Block = c.block
	}
	if err := log.Append(records); err != nil {
		return nil, err
	}
	s.full.Store(false)
	return records, nil
}
