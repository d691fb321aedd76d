package pool

import (
	"hash/maphash"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/blocklog"
)

const chunkSlots = 1024

// lists is the pool's memory. Each live entry is on exactly one list, that of a
// missing parent or a ready one, unless the writer has taken it.
type lists struct {
	seed    maphash.Seed
	chunks  []*[chunkSlots]entry // in pieces, so that growing copies nothing
	slots   Slot                 // how many have been used; slot 0 is not, so that 0 ends a list
	byID    slotTable
	waiting slotTable // the first of each list, by missing parent
	ready   []Slot    // lists whose parent has come
	free    Slot

	charged  int64
	stored   int64 // bytes of live blocks
	accounts []account
	byOrigin map[string]uint32
}

// poolKey is a keyed hash of an id. Whoever finds an entry by it checks the block's id.
type poolKey uint64

// Slot is a block's place in the pool, until it leaves. 0 is none.
type Slot uint32

type entry struct {
	position blocklog.Position // 0 in a free slot
	key      poolKey
	source   uint64
	parent   uint32 // of the missing parent's key. Parents that share it share a list, and wake it early.
	next     Slot
	size     uint32
	account  uint32
}

type account struct {
	origin  string
	charged int64
}

// shrink gives back the memory of an empty pool.
func (p *lists) shrink() {
	if p.byID.used == 0 && p.slots > chunkSlots {
		p.reset()
	}
}

func (p *lists) reset() {
	p.chunks, p.slots, p.free = nil, 1, 0
	p.byID = newSlotTable(func(slot Slot) poolKey { return p.entry(slot).key })
	p.waiting = newSlotTable(func(slot Slot) poolKey { return poolKey(p.entry(slot).parent) })
}

func (p *lists) entry(slot Slot) *entry { return &p.chunks[slot/chunkSlots][slot%chunkSlots] }

// find returns the slot that probably holds id, or 0 if none does.
func (p *lists) find(id *claim.ID) Slot { return p.byID.get(p.key(id)) }

func (p *lists) key(id *claim.ID) poolKey { return poolKey(maphash.Bytes(p.seed, id[:])) }

func charge(size uint32) int64 { return max(int64(size), LeastCharge) }

func (p *lists) chargedTo(origin string) int64 {
	if n, ok := p.byOrigin[origin]; ok {
		return p.accounts[n].charged
	}
	return 0
}

// add makes an entry, which is on no list yet.
func (p *lists) add(o *Orphan, position blocklog.Position) Slot {
	n, ok := p.byOrigin[o.Origin]
	if !ok {
		n = uint32(len(p.accounts))
		p.byOrigin[o.Origin], p.accounts = n, append(p.accounts, account{origin: o.Origin})
	}
	slot := p.free
	if slot == 0 {
		slot, p.slots = p.slots, p.slots+1
	}
	if int(slot/chunkSlots) == len(p.chunks) {
		p.chunks = append(p.chunks, new([chunkSlots]entry))
	}
	e := p.entry(slot)
	p.free = e.next
	*e = entry{position: position, key: p.key(&o.ID), source: o.Source, size: uint32(o.Block.Size()), account: n}
	p.byID.put(slot)
	p.book(e, 1)
	return slot
}

// remove frees an entry that is on no list.
func (p *lists) remove(slot Slot) {
	e := p.entry(slot)
	p.byID.take(e.key)
	p.book(e, -1)
	*e, p.free = entry{next: p.free}, slot
}

func (p *lists) book(e *entry, sign int64) {
	p.charged += sign * charge(e.size)
	p.accounts[e.account].charged += sign * charge(e.size)
	p.stored += sign * int64(e.size)
}

// park lists an entry under its highest missing parent, which is likely to come last.
func (p *lists) park(slot Slot, missing []claim.ID) {
	if len(missing) == 0 {
		p.makeReady(slot)
		return
	}
	e := p.entry(slot)
	e.parent = uint32(p.key(&missing[len(missing)-1]))
	e.next = p.waiting.put(slot)
}

func (p *lists) makeReady(slot Slot) {
	p.entry(slot).next = 0
	p.ready = append(p.ready, slot)
}

// arrived readies all that wait for id, in constant time.
func (p *lists) arrived(id *claim.ID) {
	if p.waiting.used == 0 {
		return
	}
	if first := p.waiting.take(poolKey(uint32(p.key(id)))); first != 0 {
		p.ready = append(p.ready, first)
	}
}

// takeReady takes an entry off the ready lists.
func (p *lists) takeReady() Slot {
	last := len(p.ready) - 1
	if last < 0 {
		return 0
	}
	slot := p.ready[last]
	if p.ready[last] = p.entry(slot).next; p.ready[last] == 0 {
		p.ready = p.ready[:last]
	}
	return slot
}

// drop removes every entry that doomed picks, and returns how many.
func (p *lists) drop(doomed func(*entry) bool) (dropped int) {
	filter := func(slot Slot) (kept Slot) {
		for slot != 0 {
			e := p.entry(slot)
			next := e.next
			if doomed(e) {
				p.remove(slot)
				dropped++
			} else {
				e.next, kept = kept, slot
			}
			slot = next
		}
		return kept
	}
	waiting := p.waiting.cells
	p.waiting = newSlotTable(p.waiting.keyOf)
	for _, first := range waiting {
		if first = filter(first); first != 0 {
			p.waiting.put(first)
		}
	}
	lists := p.ready
	p.ready = nil
	for _, first := range lists {
		if first = filter(first); first != 0 {
			p.ready = append(p.ready, first)
		}
	}
	return dropped
}
