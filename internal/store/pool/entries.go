package pool

const chunkSlots = 1024

// entries keeps the slots in chunks, so that growing copies nothing, and a chunk that empties gives back its memory.
type entries struct {
	chunks []chunk
	roomy  []Slot             // the numbers of the chunks that have a free slot
	spare  *[chunkSlots]entry // the last to empty, so that one block that comes and goes makes no garbage
	vacant entry              // stands for each slot of an empty chunk
}

type chunk struct {
	entries *[chunkSlots]entry
	used    int
	free    Slot // the first of a list
}

func (p *entries) entry(slot Slot) *entry {
	if all := p.chunks[slot/chunkSlots].entries; all != nil {
		return &all[slot%chunkSlots]
	}
	return &p.vacant
}

// occupy returns a slot that was free. It is never 0.
func (p *entries) occupy() Slot {
	if len(p.roomy) == 0 {
		p.roomy, p.chunks = append(p.roomy, Slot(len(p.chunks))), append(p.chunks, chunk{})
	}
	number := p.roomy[len(p.roomy)-1]
	c := &p.chunks[number]
	if c.entries == nil {
		if p.spare == nil {
			p.spare = new([chunkSlots]entry)
		}
		c.entries, p.spare = p.spare, nil
		for slot := (number+1)*chunkSlots - 1; slot >= max(number*chunkSlots, 1); slot-- {
			p.entry(slot).next, c.free = c.free, slot
		}
	}
	slot := c.free
	c.free, c.used = p.entry(slot).next, c.used+1
	if c.free == 0 {
		p.roomy = p.roomy[:len(p.roomy)-1]
	}
	return slot
}

func (p *entries) vacate(slot Slot) {
	c := &p.chunks[slot/chunkSlots]
	if c.free == 0 {
		p.roomy = append(p.roomy, slot/chunkSlots)
	}
	*p.entry(slot), c.free, c.used = entry{next: c.free}, slot, c.used-1
	if c.used == 0 {
		p.spare, *c = c.entries, chunk{}
	}
}
