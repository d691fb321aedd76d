package retention

import (
	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store"
	"tallowreach.example/echomem/internal/store/pool"
)

// expired is the store's Expired. A copy may outlast its claim, which was accepted elsewhere and has been dropped. It may as well be all
// that is left of a claim that is still pending. Nothing tells the two apart, but the policy gives both one answer, so it is asked now.
// In any doubt the claim is accepted, and the next cut judges it.
func (c *Collector) expired(w *pool.Waiting, parents []uint64, clock uint64) bool {
	policy := c.policy()
	if !c.lapsed(clock) || c.spared.Load().Covers(store.Prefix(w.ID[:])) {
		return false
	}
	if clock < c.Cut().Far {
		policy.KeepCount = 0
	}
	kept, err := c.wouldKeep(&w.Claim, parents, int(policy.KeepCount))
	return !kept && err == nil
}

// dropTransit discards the old blocks in transit. It is for a start and for a drop, after each of which the node doubts all its links.
func (c *Collector) dropTransit() { c.store.DropTransit(c.inForce().Horizon) }

// lapsed reports whether a clock is before the horizon of a cut that the latest policy made, while no restore runs.
func (c *Collector) lapsed(clock uint64) bool {
	cut := c.Cut()
	return cut.Policy == c.policy().Issued && c.lapsesAt(cut, clock)
}

func (c *Collector) lapsesAt(cut Cut, clock uint64) bool {
	return clock < cut.Horizon && !c.restores.running(c.policy())
}

// lapsesFor says which cached copies in the pool keep no parents from a marking. Any may be the last of its claim, so all do keep them
// while the lab has yet to make the cut. Once it has, to keep an old one's would bring back what the lab has dropped.
func (c *Collector) lapsesFor(mark Task) func(clock uint64) bool {
	return func(clock uint64) bool { return mark.Strict && c.lapsesAt(mark.Cut, clock) }
}

// wouldKeep reports whether a marking might keep an old claim that nothing cites, whose parents are held.
func (c *Collector) wouldKeep(old *claim.Claim, parents []uint64, keepCount int) (kept bool, err error) {
	switch {
	case old.Kind == claim.Derive && keepCount != 1: // it is a decider of its finding, if that stays, or may count in a joined one
		if linked, err := c.queries.HasLink(old.Subject); linked || err != nil {
			return true, err
		}
		return c.queries.HasFinding(old.Finding())
	case old.Kind != claim.Relay:
		return true, nil
	case keepCount == 0:
		return false, nil
	}
	err = c.survey(func(v survey) error {
		if kept = !v.Ledger.Holds(parents[0]); kept { // it is being accepted in the same turn
			return nil
		}
		parent, err := v.Row(parents[0])
		if err == nil {
			kept, err = v.Linked(parent.Finding)
		}
		if err == nil && !kept {
			kept, err = v.CountAtLeast(parent.Finding, keepCount)
		}
		return err
	})
	return kept, err
}
