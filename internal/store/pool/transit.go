package pool

import (
	"slices"

	"tallowreach.example/echomem/claim"
)

// A record's stamp says why its block is here. Before feature level 3, any but 0 is read as ownStamp.
const copyStamp, ownStamp, transitStamp = 0, 1, 2

func (o *Orphan) stamp() uint32 {
	switch {
	case o.InTransit:
		return transitStamp
	case o.Copy:
		return copyStamp
	}
	return ownStamp
}

// ReadStamp returns the Copy and the InTransit of the Orphan that a record was written for.
func ReadStamp(stamp uint32) (isCopy, inTransit bool) {
	return stamp == copyStamp || stamp == transitStamp, stamp == transitStamp
}

// outlasts reports whether the block in a slot is in transit, and o is not.
func (p *lists) outlasts(o *Orphan, slot Slot) bool { return p.inTransit[slot] && !o.InTransit }

// Keeps is Holds for the blocks that are not in transit.
func (p *Pool) Keeps(id *claim.ID) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	slot := p.find(id)
	return slot != 0 && !p.inTransit[slot]
}

// CanBorrow reports whether so many more bytes would leave half the budget free. Twelve nodes that each lent the first root
// a tenth of a pool would otherwise have it refuse its own agents.
func (p *Pool) CanBorrow(bytes int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.charged+int64(bytes) <= p.budget.Bytes/2
}

// DropTransit is Drop for the blocks in transit from before a clock.
func (p *Pool) DropTransit(before uint64) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !slices.Contains(p.inTransit, true) {
		return 0
	}
	defer p.shrink()
	return p.drop(func(slot Slot, e *entry) bool { return p.inTransit[slot] && e.clock < before })
}
