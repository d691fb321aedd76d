package pool

import (
	"hash/maphash"
	"math"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/hashtable"
)

// lists is the pool's memory. Each live entry is on exactly one list, that of a
// missing parent or a ready one, unless the writer has taken it.
type lists struct {
	entries
	seed    maphash.Seed
	slots   Slot            // how many have been used; slot 0 is not, so that 0 ends a list
	byID    hashtable.Table // of slots
	waiting hashtable.Table // the first slot of each list, by the tag of its missing parent
	ready   []Slot          // lists whose parent has come
	topics  []topic         // by slot, and apart from the entries so that a search is quick
	// inTransit is by slot too, since an entry has no byte to spare.
	inTransit []bool
	// awaits has, by slot, the second in which the parent that an entry is listed under was dated, or else noParent.
	awaits []uint32

	charged  int64
	stored   int64 // bytes of live blocks
	accounts []account
	byOrigin map[string]uint32
}

const noParent = math.MaxUint32

func secondOf(clock uint64) uint32 { return uint32(min(clock/1e6, noParent)) }

// poolKey is a keyed hash of an id. Whoever finds an entry by it checks the block's id.
type poolKey uint64

func (k poolKey) tag() uint32 { return uint32(k) }

// Slot is a block's place in the pool, until it leaves. 0 is none.
type Slot uint32

type entry struct {
	position blocklog.Position // 0 in a free slot
	key      poolKey
	source   uint64
	clock    uint64
	own      uint64 // see ownTimeOf
	parent   uint32 // the missing parent's tag. Parents that share it share a list, and wake it early.
	next     Slot
	size     uint32
	account  uint32
}

type account struct {
	origin  string
	charged int64
	// latest is at least the highest clock of its derivations, and of its retractions.
	latest [2]uint64
}

// shrink gives back the memory of an empty pool.
func (p *lists) shrink() {
	if p.byID.Len() == 0 && p.slots > chunkSlots {
		p.reset()
	}
}

func (p *lists) reset() {
	p.entries, p.topics, p.inTransit, p.slots = entries{}, []topic{noTopic}, []bool{false}, 1
	p.awaits = []uint32{noParent}
	p.byID, p.waiting = hashtable.Table{Tight: true}, hashtable.Table{Tight: true}
}

// find returns the slot that probably holds id, or 0 if none does.
func (p *lists) find(id *claim.ID) Slot {
	key := p.key(id)
	return Slot(p.byID.Get(key.tag(), p.has(key)))
}

func (p *lists) has(key poolKey) hashtable.Match {
	return func(slot uint32) bool { return p.entry(Slot(slot)).key == key }
}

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
	slot := p.occupy()
	if slot == p.slots {
		p.slots, p.topics, p.inTransit = p.slots+1, append(p.topics, noTopic), append(p.inTransit, false)
		p.awaits = append(p.awaits, noParent)
	}
	p.inTransit[slot] = o.InTransit
	e := p.entry(slot)
	*e = entry{position: position, key: p.key(&o.ID), source: o.Source, clock: o.ID.Clock(), own: ownTimeOf(o.Claim), size: uint32(o.Block.Size()), account: n}
	p.byID.Set(p.byID.Seek(e.key.tag(), p.has(e.key)), uint32(slot))
	p.book(e, 1)
	p.file(slot, o)
	return slot
}

// remove frees an entry that is on no list.
func (p *lists) remove(slot Slot) {
	e := p.entry(slot)
	p.byID.Take(e.key.tag(), p.has(e.key))
	p.book(e, -1)
	if a := &p.accounts[e.account]; a.charged == 0 {
		a.latest = [2]uint64{}
	}
	p.topics[slot], p.inTransit[slot], p.awaits[slot] = noTopic, false, noParent
	p.vacate(slot)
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
	e.parent = p.key(&missing[len(missing)-1]).tag()
	e.next, p.awaits[slot] = p.makeFirst(slot), secondOf(missing[len(missing)-1].Clock())
}

// makeFirst makes an entry the first that waits for its parent, and returns the one that was.
func (p *lists) makeFirst(slot Slot) Slot {
	place := p.waiting.Seek(p.entry(slot).parent, hashtable.ByTag)
	p.waiting.Set(place, uint32(slot))
	return Slot(place.Number)
}

func (p *lists) makeReady(slot Slot) {
	p.entry(slot).next, p.awaits[slot] = 0, noParent
	p.ready = append(p.ready, slot)
}

// arrived readies all that wait for id, the oldest first, so that their release reads the pool's log forwards.
func (p *lists) arrived(id *claim.ID) {
	if p.waiting.Len() == 0 {
		return
	}
	var oldest Slot
	for slot := Slot(p.waiting.Take(p.key(id).tag(), hashtable.ByTag)); slot != 0; {
		e := p.entry(slot)
		p.awaits[slot] = noParent
		e.next, oldest, slot = oldest, slot, e.next
	}
	if oldest != 0 {
		p.ready = append(p.ready, oldest)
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

// drop removes every entry that doomed picks, and returns how many. The rest keep their order.
func (p *lists) drop(doomed func(Slot, *entry) bool) (dropped int) {
	filter := func(slot Slot) (kept Slot) {
		end := &kept
		for slot != 0 {
			e := p.entry(slot)
			next := e.next
			if doomed(slot, e) {
				p.remove(slot)
				dropped++
			} else {
				*end, end, e.next = slot, &e.next, 0
			}
			slot = next
		}
		return kept
	}
	waiting := p.waiting
	p.waiting = hashtable.New(waiting.Len())
	p.waiting.Tight = true
	for first := range waiting.Numbers() {
		if first := filter(Slot(first)); first != 0 {
			p.makeFirst(first)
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
