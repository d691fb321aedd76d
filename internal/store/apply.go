package store

import (
	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/lineage"
)

// apply indexes the log's next record, whose parents place has found. It does
// work linear in the number of parents, and reads no further ancestor. After an
// error the index is half-written, and the store must not go on.
func (s *Store) apply(c *candidate, record blocklog.Record) error {
	err := s.ix.completeSurvey(c)
	if err != nil {
		return err
	}
	seq := s.head.claims
	signer := s.signers.number(c.claim.Enrolment, s.ix.signers, s.options.Signers)
	r := row{position: record.Position}
	switch c.claim.Kind {
	case claim.Observe:
		r.Summary = lineage.Root(seq, signer)
		err = s.applyStatement(c, seq, &r)
	case claim.Derive:
		if r.Summary, err = s.merge(c.parents); err == nil {
			err = s.applyStatement(c, seq, &r)
		}
	case claim.Relay:
		s.applyRelay(c, seq, &r)
	}
	if err != nil {
		return err
	}
	value := seqBytes(seq)
	s.ix.appendRow(&r)
	s.ix.ids.Put(c.ID[:], value[:])
	s.ix.post(listOfSigner, signer, seq)
	s.ranges.Add(c.ID)
	s.rangesStale = true
	s.recent.add(seq, recentClaim{c.ID, r.Origins, record.Stamp})
	s.pool.arrived(&c.ID)
	s.head.claims, s.head.stamp, s.head.end = seq+1, record.Stamp, record.End()
	s.uncovered += record.Size()
	return nil
}

func (s *Store) merge(parents []parent) (lineage.Summary, error) {
	summaries := make([]lineage.Summary, 0, 8)
	for i := range parents {
		summaries = append(summaries, parents[i].row.Summary)
	}
	return s.ix.graph.Merge(summaries)
}

// applyRelay adds a message to the parent's finding, and never an origin.
func (s *Store) applyRelay(c *candidate, seq uint32, r *row) {
	r.Summary, r.finding, r.relay = c.parents[0].row.Summary, c.joined, true
	r.note = s.ix.appendInheritance(seq, c.inherited.relayedBy(&c.claim))
	c.tally.relays++
	s.join(c.joined, c.tally, seq)
}

// applyStatement puts an observation or derivation in its finding, which it may start.
func (s *Store) applyStatement(c *candidate, seq uint32, r *row) (err error) {
	if !c.joins {
		r.finding = seq
		return s.startFinding(c, seq, contribution(seq, r))
	}
	r.finding = c.joined
	if r.note, err = s.ix.addTo(c.joined, c.tally, seq, contribution(seq, r)); r.note != 0 {
		c.tally.lastChange = r.note
	}
	s.join(c.joined, c.tally, seq)
	return err
}

func (s *Store) join(finding uint32, t tally, seq uint32) {
	t.claims++
	s.ix.putTally(finding, t)
	s.ix.post(listOfFinding, finding, seq)
}

func (s *Store) startFinding(c *candidate, seq uint32, first standing) error {
	var buffer [256]byte
	value := seqBytes(seq)
	s.ix.findings.Put(c.finding[:], value[:])
	s.ix.subjects.Put(subjectKey(buffer[:], c.claim.Subject, seq), nil)
	if c.claim.Verdict != "" {
		s.ix.post(listOfVerdict, verdictNumber(c.claim.Verdict), seq)
	}
	s.head.findings++
	return s.ix.postLevels(seq, standing{}, first)
}
