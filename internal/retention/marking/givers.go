package marking

import (
	"tallowreach.example/echomem/internal/store/seqset"
	"tallowreach.example/echomem/internal/store/tally"
)

// givers keeps the claims whose evidence a kept one only repeats, so that no drop makes a copier look independent.
type givers struct {
	// The exposed findings stay, and had a doomed step that may have evidence when they were decided. The due ones are the work that is left.
	exposed, due seqset.Set
}

// mayGive is false if none of some doomed steps has evidence, which spares a finding from being loaded and weighed.
func mayGive(claims Claims, doomed []uint64) (bool, error) {
	const mostRead = 1024
	if len(doomed) > mostRead {
		return true, nil
	}
	return claims.AnyEvidence(doomed)
}

// expose takes a finding that stays in part.
func (m *Marking) expose(finding uint64) {
	m.givers.exposed.Add(finding)
	m.givers.due.Add(finding)
}

// markAffected notes that more of a finding stays.
func (g *givers) markAffected(finding uint64) {
	if g.exposed.Contains(finding) {
		g.due.Add(finding)
	}
}

// greet takes a claim that stays.
func (g *givers) greet(c *tally.Row) {
	if c.States() {
		g.markAffected(c.Finding)
	}
}

// workGivers does one piece of the work that is left.
func (m *Marking) workGivers(claims Claims) error {
	finding := m.givers.due.Max()
	m.givers.due.Remove(finding)
	return m.keepGivers(claims, finding)
}

// keepGivers takes one finding, or the members of a group.
func (m *Marking) keepGivers(claims Claims, findings ...uint64) error {
	seqs, err := claims.Givers(findings, func(seq uint64) bool { return !m.Doomed.Contains(seq) }, !m.rules.Former)
	if err != nil {
		return err
	}
	return m.keepAll(claims, seqs)
}
