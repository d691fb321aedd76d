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
	cut, policy := c.Cut(), c.policy()
	if cut.Policy != policy.Issued || !c.lapsesAt(cut)(clock) || c.spared.Load().Covers(store.Prefix(w.ID[:])) {
		return false
	}
	kept, err := c.wouldKeep(&w.Claim, parents, int(policy.KeepCount))
	return !kept && err == nil
}

// wouldKeep reports whether a marking might keep an old claim that nothing cites, whose parents are held.
func (c *Collector) wouldKeep(old *claim.Claim, parents []uint64, keepCount int) (kept bool, err error) {
	switch {
	case old.Kind == claim.Derive && keepCount != 1: // it is a decider of its finding, if that stays
		return c.store.HasFinding(old.Finding())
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
			kept, err = v.CountAtLeast(parent.Finding, keepCount)
		}
		return err
	})
	return kept, err
}
