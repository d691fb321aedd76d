package marking

import (
	"cmp"
	"context"

	"tallowreach.example/echomem/internal/store/seqset"
	"tallowreach.example/echomem/internal/store/tally"
)

// Reconsider has the next Follow allow for new voids and revocations. It judges only the findings that may still lose a claim,
// so its work does not grow with all that stays.
func (m *Marking) Reconsider() {
	m.newRecords, m.far.due = true, *m.far.staying.Clone()
}

// findingsAtRisk returns a set that has every finding with a doomed claim. No rule could keep more of any other.
func (m *Marking) findingsAtRisk(ctx context.Context, claims Claims) (*seqset.Set, error) {
	if m.atRisk != nil {
		return m.atRisk, nil
	}
	_, err := m.Losing(ctx, claims)
	return m.atRisk, err
}

// Losing returns the findings that have a doomed claim now. From then on, new records have only those judged again.
func (m *Marking) Losing(ctx context.Context, claims Claims) (*seqset.Set, error) {
	losing, atRisk := new(seqset.Set), m.far.losing.Clone()
	err := each(ctx, func(fn func(*tally.Row) bool) error { return claims.EachRowIn(m.Doomed, fn) }, func(c *tally.Row) error {
		losing.Add(c.Finding)
		atRisk.Add(c.Finding)
		return nil
	})
	if err == nil {
		m.atRisk = atRisk
	}
	return losing, err
}

// mayLose is true of every finding with a doomed claim.
func (m *Marking) mayLose(finding uint64) bool {
	return finding <= m.lastOld && (m.atRisk == nil || m.atRisk.Contains(finding))
}

// judgeAgain does what Reconsider asked for. If it is stopped, the next call goes on.
func (m *Marking) judgeAgain(ctx context.Context, claims Claims) (err error) {
	if m.newRecords {
		atRisk, err := m.findingsAtRisk(ctx, claims)
		if err != nil {
			return err
		}
		m.unchecked, m.newRecords = *atRisk.Clone(), false
	}
	for err == nil && m.unchecked.Len() > 0 {
		finding := m.unchecked.Max()
		m.unchecked.Remove(finding)
		err = cmp.Or(m.rejudge(claims, finding), ctx.Err())
	}
	return err
}

// rejudge takes one finding. Records can raise its own count, or change its deciders, only if it has several steps.
func (m *Marking) rejudge(claims Claims, finding uint64) error {
	if _, isLink := m.links.old[finding]; isLink {
		m.links.due.Add(finding)
	}
	if err := m.groups.markAffected(claims, finding); err != nil || !m.several.Contains(finding) {
		return err
	}
	if m.settled.Contains(finding) {
		m.undecided = append(m.undecided, finding)
	}
	return m.pinIfCounted(claims, finding)
}
