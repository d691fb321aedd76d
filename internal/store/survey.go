package store

import (
	"context"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/index"
)

// survey is what the writer must read before it can index a block. Those reads
// cost more than its writes, so a large batch takes its surveys beforehand, side
// by side, and the writer only fills in what was missing or has changed.
type survey struct {
	// A parent's seq, row and inheritance never change.
	parents   []parent
	inherited inheritance // the parent's, for a relay

	// The block joins a finding, which stays so, or else would start one in slot.
	joins  bool
	joined uint32
	slot   findingSlot
	tally  tally // of the finding that it joins
	// asOf is when slot or tally was read.
	asOf index.Epoch
}

// parent is one of a block's parents, in the order of its ids.
type parent struct {
	seq  uint32
	row  row
	read bool // it is accepted, and row is its own
}

const (
	// From largeStore claims on, a survey may have to wait for the disk, so there
	// are more surveyors than cores. Each one that waits holds a thread, which a
	// thousand small nodes on one machine cannot afford.
	largeStore     = 2_000_000
	largeSurveyors = 16
	// surveyStep is about how many parents are read in one hold of the lock.
	surveyStep = 32
)

// surveyors returns how many goroutines should share the surveys of so many
// blocks. It is 1 where waking more would cost more than it saves.
func (s *Store) surveyors(blocks int) int {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.head.claims >= largeStore && blocks >= surveyStep {
		return min(largeSurveyors, 4*blocks/surveyStep)
	}
	return max(1, min(runtime.GOMAXPROCS(0), blocks/leastCheckBatch))
}

// surveyAhead surveys blocks side by side if that pays, as far as their parents
// are accepted already.
func (s *Store) surveyAhead(all []*candidate) error {
	if surveyors := s.surveyors(len(all)); surveyors > 1 {
		return s.surveyWith(surveyors, all)
	}
	return nil
}

func (s *Store) surveyWith(surveyors int, all []*candidate) error {
	var group errgroup.Group
	for piece := range slices.Chunk(all, len(all)/surveyors+1) {
		group.Go(func() error {
			return s.readInSteps(context.Background(), func() (done bool, err error) {
				v := s.view()
				for n := 0; n < surveyStep && len(piece) > 0 && err == nil; piece = piece[1:] {
					err = v.surveyAccepted(piece[0])
					n += max(len(piece[0].parents), 1)
				}
				return len(piece) == 0, err
			})
		})
	}
	return group.Wait()
}

func (v view) surveyAccepted(c *candidate) error {
	c.parents = make([]parent, len(c.claim.Parents))
	for i := range c.parents {
		seq, held, err := v.ix.seqOf(&c.claim.Parents[i])
		if held {
			c.parents[i].seq = seq
			err = v.readParent(c, &c.parents[i])
		}
		if err != nil {
			return err
		}
	}
	return v.surveyFinding(c)
}

// completeSurvey brings a block's survey up to date, or takes it. place has
// found every parent, and all are indexed.
func (v view) completeSurvey(c *candidate) error {
	for i := range c.parents {
		if p := &c.parents[i]; !p.read {
			if err := v.readParent(c, p); err != nil {
				return err
			}
		}
	}
	return v.surveyFinding(c)
}

func (v view) readParent(c *candidate, p *parent) (err error) {
	if p.row, err = v.ix.row(p.seq); err == nil && c.claim.Kind == claim.Relay {
		c.joins, c.joined = true, p.row.finding
		c.inherited, err = v.ix.inheritance(p.seq, &p.row)
	}
	p.read = err == nil
	return err
}

func (v view) surveyFinding(c *candidate) (err error) {
	if c.claim.Kind == claim.Relay && !c.joins {
		return nil // its parent is not accepted yet
	}
	asOf := c.asOf
	if !c.joins && v.ix.findings.Changed(c.slot[:], asOf) {
		if c.joined, c.joins, c.slot, err = v.findings.find(v, c.finding); err != nil {
			return err
		}
		asOf = 0
	}
	if key := seqBytes(c.joined); c.joins && v.ix.tallies.Changed(key[:], asOf) {
		c.tally, err = v.ix.tally(c.joined)
	}
	c.asOf = v.ix.db.Epoch()
	return err
}
