package retention

import "time"

// KeepsForUndo reports whether the node has claims that the lab has dropped within a policy's grace, whether or not it has
// dropped them itself. No peer takes those, and a looser policy would want them back.
func (c *Collector) KeepsForUndo() bool {
	policy := c.policy()
	inGrace := time.Since(time.UnixMicro(int64(policy.Issued))) < policy.Grace
	return inGrace && c.Horizon() < c.LabHorizon() || c.store.KeepsDropped()
}
