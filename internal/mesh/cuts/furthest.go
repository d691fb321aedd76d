package cuts

// Furthest returns the furthest horizon that the lab is known to have reached, under any policy.
func (t *Table) Furthest() uint64 { return max(t.Own().Horizon, t.collector.Abandoned()) }
