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
	DefaultPendingBytes         = 1 << 30
	DefaultPendingBytesPerAgent = 400 << 20

	// leastCharge is what the smallest block costs, which bounds the pool's memory too.
	leastCharge = 400
)

var errPoolDamaged = errors.New("the pool is damaged")

// pool is the blocks that wait for a parent. They are in a log of their own;
// memory holds about 80 bytes for each, and nothing that the collector must trace.
//
// A block leaves the log only by compaction, after the main log is flushed. One
// that is found there on opening but is already accepted is simply ignored.
//
// Each live entry is on exactly one list: that of a missing parent, or ready.
type pool struct {
	log     *blocklog.Log
	seed    maphash.Seed
	entries []poolEntry // slot 0 is unused, so that 0 ends a list
	byID    map[poolKey]poolSlot
	waiting map[poolKey]poolSlot // by missing parent
	ready   []poolSlot           // lists whose parent has come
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
	p.entries, p.free = make([]poolEntry, 1), 0
	p.byID, p.waiting = make(map[poolKey]poolSlot), make(map[poolKey]poolSlot)
}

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
		slot, p.entries = poolSlot(len(p.entries)), append(p.entries, poolEntry{})
	}
	e := &p.entries[slot]
	p.free = e.next
	*e = poolEntry{position: position, key: p.key(&c.ID), size: uint32(c.block.Size()), account: n}
	p.byID[e.key] = slot
	p.book(e, 1)
	return slot
}

// remove frees an entry that is on no list.
func (p *pool) remove(slot poolSlot) {
	e := &p.entries[slot]
	delete(p.byID, e.key)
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
	key := p.key(&missing[len(missing)-1])
	p.entries[slot].next, p.waiting[key] = p.waiting[key], slot
}

func (p *pool) makeReady(slot poolSlot) {
	p.entries[slot].next = 0
	p.ready = append(p.ready, slot)
}

// arrived readies all that wait for id, in constant time.
func (p *pool) arrived(id *claim.ID) {
	if len(p.waiting) == 0 {
		return
	}
	key := p.key(id)
	if first, ok := p.waiting[key]; ok {
		delete(p.waiting, key)
		p.ready = append(p.ready, first)
	}
}

func (p *pool) hasReady() bool { return len(p.ready) > 0 }

// takeReady takes an entry off the ready lists.
func (p *pool) takeReady() poolSlot {
	last := len(p.ready) - 1
	slot := p.ready[last]
	if p.ready[last] = p.entries[slot].next; p.ready[last] == 0 {
		p.ready = p.ready[:last]
	}
	return slot
}

// drop removes every entry that doomed picks, and returns how many.
func (p *pool) drop(doomed func(*poolEntry) bool) (dropped int) {
	filter := func(slot poolSlot) (kept poolSlot) {
		for slot != 0 {
			e := &p.entries[slot]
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
	for key, first := range p.waiting {
		if p.waiting[key] = filter(first); p.waiting[key] == 0 {
			delete(p.waiting, key)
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
	record, err := reader.Read(p.entries[slot].position)
	if err != nil {
		// The cause is not wrapped: the index needs no rebuilding.
		return record, fmt.Errorf("%w: %v", errPoolDamaged, err)
	}
	return record, nil
}
