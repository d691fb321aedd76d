package copies

// StandAside has the answers of this moment count for nothing, as those of a node that is leaving do.
func (k *Keeper) StandAside() { k.leavingUntil = max(k.leavingUntil, k.links.Now()+1) }
