package retention

import (
	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store"
	"tallowreach.example/echomem/internal/store/pool"
)

// expired is the store's Expired. A copy may outlast its claim, which was accepted elsewhere and has been dropped. It may as well be all
// that is left of a claim that is still pending. Nothing tells the two apart, so it is accepted, and the next cut judges it.
// Only a relay that nothing waits for is judged now, since it adds to no count. In any doubt that is accepted too.
func (c *Collector) expired(w *pool.Waiting, parents []uint64, clock uint64) bool {
	awaited := clock > w.ID.Clock()
	if w.Claim.Kind != claim.Relay || awaited || !c.lapsed(clock) || c.spared.Load().Covers(store.Prefix(w.ID[:])) {
		return false
	}
	keepCount := int(c.policy().KeepCount)
	if keepCount == 0 || clock < c.Cut().Far {
		return true
	}
	kept, err := c.mayKeepRelayOf(parents[0], keepCount)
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

// mayKeepRelayOf reports whether a claim's finding may have the count that keeps its old relays.
func (c *Collector) mayKeepRelayOf(seq uint64, keepCount int) (kept bool, err error) {
	err = c.survey(func(v survey) error {
		if kept = !v.Ledger.Holds(seq); kept { // it is being accepted in the same turn
			return nil
		}
		parent, err := v.Row(seq)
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
