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
	seq := s.head.claims
	signer := s.signers.number(c.claim.Enrolment, s.ix.signers, s.options.Signers)
	r := row{position: record.Position}
	var err error
	switch c.claim.Kind {
	case claim.Observe:
		r.Summary = lineage.Root(seq, signer)
		err = s.applyStatement(c, seq, &r)
	case claim.Derive:
		if r.Summary, err = s.merge(c.parents); err == nil {
			err = s.applyStatement(c, seq, &r)
		}
	case claim.Relay:
		err = s.applyRelay(c, seq, &r)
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

func (s *Store) merge(parents []uint32) (lineage.Summary, error) {
	summaries := make([]lineage.Summary, 0, max(len(parents), 8))
	for _, seq := range parents {
		parent, err := s.ix.row(seq)
		if err != nil {
			return lineage.Summary{}, err
		}
		summaries = append(summaries, parent.Summary)
	}
	return s.ix.graph.Merge(summaries)
}

// applyRelay adds a message to the parent's finding, and never an origin.
func (s *Store) applyRelay(c *candidate, seq uint32, r *row) error {
	parent, err := s.ix.row(c.parents[0])
	if err != nil {
		return err
	}
	inherited, err := s.ix.inheritance(c.parents[0], &parent)
	if err != nil {
		return err
	}
	t, err := s.ix.tally(parent.finding)
	if err != nil {
		return err
	}
	r.Summary, r.finding, r.relay = parent.Summary, parent.finding, true
	r.note = s.ix.appendInheritance(seq, inherited.relayedBy(&c.claim))
	t.relays++
	s.join(r.finding, t, seq)
	return nil
}

// applyStatement puts an observation or derivation in its finding, which it may start.
func (s *Store) applyStatement(c *candidate, seq uint32, r *row) error {
	finding, found, slot, err := s.findings.find(s, c.finding)
	if err != nil {
		return err
	}
	if !found {
		r.finding = seq
		return s.startFinding(c, slot, seq, contribution(seq, r))
	}
	t, err := s.ix.tally(finding)
	if err != nil {
		return err
	}
	r.finding = finding
	if r.note, err = s.ix.addTo(finding, t, seq, contribution(seq, r)); r.note != 0 {
		t.lastChange = r.note
	}
	s.join(finding, t, seq)
	return err
}

func (s *Store) join(finding uint32, t tally, seq uint32) {
	t.claims++
	s.ix.putTally(finding, t)
	s.ix.post(listOfFinding, finding, seq)
}

func (s *Store) startFinding(c *candidate, slot findingSlot, seq uint32, first standing) error {
	var buffer [256]byte
	value := seqBytes(seq)
	s.ix.findings.Put(slot[:], value[:])
	s.ix.subjects.Put(subjectKey(buffer[:], c.claim.Subject, seq), nil)
	if c.claim.Verdict != "" {
		s.ix.post(listOfVerdict, verdictNumber(c.claim.Verdict), seq)
	}
	s.findings.remember(c.finding, seq)
	s.head.findings++
	return s.ix.postLevels(seq, standing{}, first)
}

// findingCache spares the writer a read of the log for a finding that it met lately.
type findingCache [1 << 12]struct {
	id      claim.FindingID
	finding uint32
}

func (c *findingCache) place(id claim.FindingID) int { return (int(id[0])<<8 | int(id[1])) % len(c) }

func (c *findingCache) remember(id claim.FindingID, finding uint32) {
	entry := &c[c.place(id)]
	entry.id, entry.finding = id, finding
}

// find is view.findFinding through the cache.
func (c *findingCache) find(s *Store, id claim.FindingID) (finding uint32, found bool, free findingSlot, err error) {
	if entry := &c[c.place(id)]; entry.id == id {
		return entry.finding, true, free, nil
	}
	if finding, found, free, err = s.view().findFinding(id); found && err == nil {
		c.remember(id, finding)
	}
	return finding, found, free, err
}
