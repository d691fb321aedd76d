package store

import (
	"cmp"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/index"
)

// survey is what the writer must read before it can index a block. Those reads
// cost more than its writes, so a large batch takes its surveys beforehand, side
// by side, from a snapshot of the index. The writer fills in what has been written
// since, which is still in memory.
type survey struct {
	// A parent's seq, row and inheritance never change.
	parents   []parent
	inherited inheritance // the parent's, for a relay

	// The block joins a finding, which stays so, or else would start one.
	joins  bool
	joined uint32
	tally  tally // of the finding that it joins
	// asOf is when the finding was sought, or its tally read.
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
	// leastColdSurveys is the fewest blocks that are worth a surveyor there.
	leastColdSurveys = 8
)

func (s *Store) isLarge() bool { return s.claimsAtCheckpoint.Load() >= largeStore }

// surveyors returns how many goroutines should share the surveys of so many
// blocks. It is 1 where waking more would cost more than it saves.
func (s *Store) surveyors(blocks int) int {
	if s.isLarge() && blocks >= 4*leastColdSurveys {
		return min(largeSurveyors, blocks/leastColdSurveys)
	}
	return max(1, min(cap(s.cores), blocks/leastCheckBatch))
}

// surveyAhead surveys blocks side by side if that pays, as far as the last
// checkpoint covers their parents. It takes no lock.
func (s *Store) surveyAhead(all []*candidate) error {
	if surveyors := s.surveyors(len(all)); surveyors > 1 {
		return s.surveyWith(surveyors, all)
	}
	return nil
}

func (s *Store) surveyWith(surveyors int, all []*candidate) error {
	snapshot := s.ix.db.Snapshot()
	defer snapshot.Release()
	settled := indexesOf(snapshot, s.ix.salt)
	t := s.cores
	if s.isLarge() {
		t = newTurns(surveyors) // a wave must not queue behind a pull that waits for the disk
	}
	err := sideBySide(all, surveyors, t, func(piece []*candidate) error {
		for _, c := range piece {
			if err := settled.surveyAccepted(c); err != nil {
				return err
			}
		}
		return nil
	})
	return cmp.Or(s.Err(), s.judge(err)) // Close may have taken the files away
}

func (ix *indexes) surveyAccepted(c *candidate) error {
	c.parents = make([]parent, len(c.claim.Parents))
	for i := range c.parents {
		seq, held, err := ix.seqOf(&c.claim.Parents[i])
		if held {
			c.parents[i].seq = seq
			err = ix.readParent(c, &c.parents[i])
		}
		if err != nil {
			return err
		}
	}
	return ix.surveyFinding(c)
}

// completeSurvey brings a block's survey up to date, or takes it. place has
// found every parent, and all are indexed.
func (ix *indexes) completeSurvey(c *candidate) error {
	for i := range c.parents {
		if p := &c.parents[i]; !p.read {
			if err := ix.readParent(c, p); err != nil {
				return err
			}
		}
	}
	return ix.surveyFinding(c)
}

func (ix *indexes) readParent(c *candidate, p *parent) (err error) {
	if p.row, err = ix.row(p.seq); err == nil && c.claim.Kind == claim.Relay {
		c.joins, c.joined = true, p.row.finding
		c.inherited, err = ix.inheritance(p.seq, &p.row)
	}
	p.read = err == nil
	return err
}

func (ix *indexes) surveyFinding(c *candidate) (err error) {
	if c.claim.Kind == claim.Relay && !c.joins {
		return nil // its parent is not accepted yet
	}
	asOf := c.asOf
	if !c.joins && ix.findings.Changed(c.finding[:], asOf) {
		if c.joined, c.joins, err = getSeq(ix.findings, c.finding[:]); err != nil {
			return err
		}
		asOf = 0
	}
	if key := seqBytes(c.joined); c.joins && ix.tallies.Changed(key[:], asOf) {
		c.tally, err = ix.tally(c.joined)
	}
	c.asOf = ix.epoch()
	return err
}
