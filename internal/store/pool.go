package store

import (
	"errors"
	"fmt"
	"hash/maphash"
	"path/filepath"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/blocklog"
)

// The pool's default budgets hold 2,000,000 blocks of 500 bytes, and 800,000 from one origin.
const (
	defaultPendingBytes         = 1 << 30
	defaultPendingBytesPerAgent = 400 << 20

	// leastCharge is what the smallest block costs, which bounds the pool's memory too.
	leastCharge = 400

	poolChunk = 1024
	// poolSlotBytes is about the memory that a slot takes, with its share of the tables.
	poolSlotBytes = 50
)

var errPoolDamaged = errors.New("the pool is damaged")

// pool is the blocks that wait for a parent. They are in a log of their own;
// memory holds a slot for each, and nothing that the collector must trace.
//
// A block leaves the log only by compaction, after the main log is flushed. One
// that is found there on opening but is already accepted is simply ignored.
//
// Each live entry is on exactly one list: that of a missing parent, or ready.
type pool struct {
	log     *blocklog.Log
	hadGap  bool // when the log was read back
	seed    maphash.Seed
	chunks  []*[poolChunk]poolEntry // in pieces, so that growing copies nothing
	slots   poolSlot                // how many have been used; slot 0 is not, so that 0 ends a list
	byID    slotTable
	waiting slotTable  // the first of each list, by missing parent
	ready   []poolSlot // lists whose parent has come
	free    poolSlot

	charged  int64
	stored   int64 // bytes of live blocks
	accounts []account
	byOrigin map[string]uint32
}

// poolKey is a keyed hash of an id. Whoever finds an entry by it checks the block's id.
type poolKey uint64

type poolSlot uint32

type poolEntry struct {
	position blocklog.Position // 0 in a free slot
	key      poolKey
	parent   uint32 // of the missing parent's key. Parents that share it share a list, and wake it early.
	next     poolSlot
	size     uint32
	account  uint32
}

type account struct {
	origin  string
	charged int64
}

func openPool(o Options) (*pool, error) {
	log, err := blocklog.Open(o.FS, filepath.Join(o.Dir, pendingDir), o.segmentSize)
	if err != nil {
		return nil, err
	}
	p := &pool{log: log, seed: maphash.MakeSeed(), byOrigin: make(map[string]uint32)}
	p.reset()
	return p, nil
}

// reset gives back the memory of an empty pool.
func (p *pool) reset() {
	p.chunks, p.slots, p.free = nil, 1, 0
	p.byID = newSlotTable(func(slot poolSlot) poolKey { return p.entry(slot).key })
	p.waiting = newSlotTable(func(slot poolSlot) poolKey { return poolKey(p.entry(slot).parent) })
}

func (p *pool) entry(slot poolSlot) *poolEntry { return &p.chunks[slot/poolChunk][slot%poolChunk] }

func (p *pool) len() int { return p.byID.used }

// find returns the slot that probably holds id, or 0 if none does.
func (p *pool) find(id *claim.ID) poolSlot { return p.byID.get(p.key(id)) }

func (p *pool) key(id *claim.ID) poolKey { return poolKey(maphash.Bytes(p.seed, id[:])) }

func charge(size uint32) int64 { return max(int64(size), leastCharge) }

func (p *pool) chargedTo(origin string) int64 {
	if n, ok := p.byOrigin[origin]; ok {
		return p.accounts[n].charged
	}
	return 0
}

// add makes an entry, which is on no list yet.
func (p *pool) add(c *candidate, position blocklog.Position) poolSlot {
	n, ok := p.byOrigin[c.signer.Origin]
	if !ok {
		n = uint32(len(p.accounts))
		p.byOrigin[c.signer.Origin], p.accounts = n, append(p.accounts, account{origin: c.signer.Origin})
	}
	slot := p.free
	if slot == 0 {
		slot, p.slots = p.slots, p.slots+1
	}
	if int(slot/poolChunk) == len(p.chunks) {
		p.chunks = append(p.chunks, new([poolChunk]poolEntry))
	}
	e := p.entry(slot)
	p.free = e.next
	*e = poolEntry{position: position, key: p.key(&c.ID), size: uint32(c.block.Size()), account: n}
	p.byID.put(slot)
	p.book(e, 1)
	return slot
}

// remove frees an entry that is on no list.
func (p *pool) remove(slot poolSlot) {
	e := p.entry(slot)
	p.byID.take(e.key)
	p.book(e, -1)
	*e, p.free = poolEntry{next: p.free}, slot
}

func (p *pool) book(e *poolEntry, sign int64) {
	p.charged += sign * charge(e.size)
	p.accounts[e.account].charged += sign * charge(e.size)
	p.stored += sign * int64(e.size)
}

// park lists an entry under its highest missing parent, which is likely to come last.
func (p *pool) park(slot poolSlot, missing []claim.ID) {
	if len(missing) == 0 {
		p.makeReady(slot)
		return
	}
	e := p.entry(slot)
	e.parent = uint32(p.key(&missing[len(missing)-1]))
	e.next = p.waiting.put(slot)
}

func (p *pool) makeReady(slot poolSlot) {
	p.entry(slot).next = 0
	p.ready = append(p.ready, slot)
}

// arrived readies all that wait for id, in constant time.
func (p *pool) arrived(id *claim.ID) {
	if p.waiting.used == 0 {
		return
	}
	if first := p.waiting.take(poolKey(uint32(p.key(id)))); first != 0 {
		p.ready = append(p.ready, first)
	}
}

func (p *pool) hasReady() bool { return len(p.ready) > 0 }

// takeReady takes an entry off the ready lists.
func (p *pool) takeReady() poolSlot {
	last := len(p.ready) - 1
	slot := p.ready[last]
	if p.ready[last] = p.entry(slot).next; p.ready[last] == 0 {
		p.ready = p.ready[:last]
	}
	return slot
}

// drop removes every entry that doomed picks, and returns how many.
func (p *pool) drop(doomed func(*poolEntry) bool) (dropped int) {
	filter := func(slot poolSlot) (kept poolSlot) {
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

// read returns an entry's record.
func (p *pool) read(reader *blocklog.Reader, slot poolSlot) (blocklog.Record, error) {
	record, err := reader.Read(p.entry(slot).position)
	if err != nil {
		// The cause is not wrapped: the index needs no rebuilding.
		return record, fmt.Errorf("%w: %v", errPoolDamaged, err)
	}
	return record, nil
}
