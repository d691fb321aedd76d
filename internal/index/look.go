package index

import (
	"math/bits"
	"unsafe"
)

// Hint is what Look found for a key. With it the writer need search only what has
// been written since, which is in memory. The zero Hint knows nothing.
type Hint struct {
	hash  uint64 // of the key, or 0
	epoch uint32 // of the memtable that was active, or 0 if the answer is not known
	found bool
	size  uint8
	value [26]byte
}

// Value returns the key's value as it was when Look ran. One that is too long to keep is not known.
func (h *Hint) Value() (value []byte, found, known bool) {
	return h.value[:h.size], h.found, h.epoch != 0
}

func (h *Hint) keep(value []byte) {
	if len(value) > len(h.value) {
		h.epoch = 0
		return
	}
	h.found, h.size = true, uint8(copy(h.value[:], value))
}

func (h *Hint) hashOf(key []byte) uint64 {
	if h.hash != 0 {
		return h.hash
	}
	return hashKey(key)
}

// GetHinted is Get, for a key that Look has been given on this table or on any earlier snapshot of it.
func (t *Table) GetHinted(key []byte, h *Hint, buf []byte) (value []byte, ok bool, err error) {
	if h.epoch == 0 {
		return t.Get(key, buf)
	}
	head, tag := headOf(key), tagOf(h.hash)
	for m, older := &t.active, 0; ; older++ {
		if value, ok := m.get(key, head, tag); ok {
			return append(buf[:0], value...), true, nil
		}
		if m.epoch == h.epoch {
			return append(buf[:0], h.value[:h.size]...), h.found, nil
		}
		memtables := t.settled().memtables
		if older == len(memtables) {
			return t.Get(key, buf)
		}
		m = memtables[older]
	}
}

// PutHinted is Put, for a key that Look has been given.
func (t *Table) PutHinted(key, value []byte, h *Hint) {
	t.reserve(key, value)
	t.active.putHashed(key, value, tagOf(h.hashOf(key)), t.published)
}

// PrefetchHinted starts to load the memory that GetHinted or PutHinted will look at first.
func (t *Table) PrefetchHinted(h *Hint) { t.active.prefetch(tagOf(h.hash)) }

// PrefetchBytes starts to load some bytes, or the first two kilobytes of many.
func PrefetchBytes(b []byte) {
	if len(b) > 0 {
		prefetchLines(unsafe.Pointer(&b[0]), min(len(b), 2<<10))
	}
}

// lookGroup is how many lookups go through their steps together.
const lookGroup = 64

// sought is a key that Look has yet to find.
type sought struct {
	key  []byte
	hint *Hint
	head uint64
	tag  uint32
	// run is the first that may still have the key. Once its filter has agreed, part and then block say where.
	run   int
	part  *part
	block extent
}

// Look fills in the hints of n keys of a table with Lookups, and passes over any nil key. A lookup
// is a chain of cache misses, so it takes each step for many keys, whose misses then overlap.
func (t *Table) Look(n int, at func(i int) (key []byte, h *Hint)) (err error) {
	settled := t.settled()
	var g group
	for i := 0; i < n && err == nil; {
		for g.n = 0; i < n && g.n < lookGroup; i++ {
			if key, h := at(i); key != nil {
				*h = Hint{hash: hashKey(key), epoch: t.active.epoch}
				g.keys[g.n], g.n = sought{key: key, hint: h, head: headOf(key), tag: tagOf(h.hash)}, g.n+1
			}
		}
		open := keySet(1)<<g.n - 1
		open &^= g.lookIn(&t.active, open)
		for _, m := range settled.memtables {
			open &^= g.lookIn(m, open)
		}
		for open != 0 && err == nil {
			open, err = g.search(t, settled.runs, g.sift(settled.runs, open))
		}
		for s := open; s != 0; s = s.rest() {
			*g.keys[s.first()].hint = Hint{}
		}
	}
	return err
}

// group is the keys that go through the steps together.
type group struct {
	keys [lookGroup]sought
	n    int
}

// keySet has a bit for each of some keys of a group.
type keySet uint64

func (s keySet) first() int   { return bits.TrailingZeros64(uint64(s)) % lookGroup }
func (s keySet) only() keySet { return s & -s }
func (s keySet) rest() keySet { return s & (s - 1) }

// lookIn settles the keys that a memtable has.
func (g *group) lookIn(m *memtable, open keySet) (found keySet) {
	var spanned, tagged keySet
	for s := open; s != 0; s = s.rest() {
		if k := &g.keys[s.first()]; m.spans(k.head) {
			m.prefetch(k.tag)
			spanned |= s.only()
		}
	}
	for s := spanned; s != 0; s = s.rest() {
		if m.prefetchEntry(g.keys[s.first()].tag) {
			tagged |= s.only()
		}
	}
	for s := tagged; s != 0; s = s.rest() {
		k := &g.keys[s.first()]
		if value, ok := m.get(k.key, k.head, k.tag); ok {
			k.hint.keep(value)
			found |= s.only()
		}
	}
	return found
}

// sift moves each key on to the next run whose filter does not deny it, and returns those that come to one.
func (g *group) sift(runs []*run, open keySet) (likely keySet) {
	for i, r := range runs {
		var spanned keySet
		for s := open &^ likely; s != 0; s = s.rest() {
			if k := &g.keys[s.first()]; k.run <= i && r.spans(k.head) {
				k.part, spanned = &r.parts[r.bounds.floor(k.key, k.head)], spanned|s.only()
				if f := k.part.filter.Load(); f != nil {
					line, _ := f.locate(k.hint.hash)
					prefetch(unsafe.Pointer(line))
				}
			}
		}
		for s := spanned; s != 0; s = s.rest() {
			if k := &g.keys[s.first()]; k.part.mayHold(k.hint.hash) {
				k.run, likely = i, likely|s.only()
			}
		}
	}
	return likely
}

// search settles the keys that are in the run which they have come to, and returns the others.
func (g *group) search(t *Table, runs []*run, likely keySet) (open keySet, err error) {
	for s := likely; s != 0; s = s.rest() {
		k := &g.keys[s.first()]
		if list := k.part.blocks.Load(); list != nil {
			list.prefetch(k.head)
		}
	}
	for s := likely; s != 0; s = s.rest() {
		k := &g.keys[s.first()]
		if k.block, err = runs[k.run].blockFor(k.part, k.key, k.head); err != nil {
			return likely, err
		} else if t.mapped {
			PrefetchBytes(runs[k.run].file.mapped(k.block))
		}
	}
	var buffer [2 * len(Hint{}.value)]byte
	for s := likely; s != 0; s = s.rest() {
		k := &g.keys[s.first()]
		value, ok, err := t.searchBlock(runs[k.run], k.part, k.block, k.key, buffer[:0])
		k.run++
		if err != nil {
			return likely, err
		} else if ok {
			k.hint.keep(value)
		} else {
			open |= s.only()
		}
	}
	return open, nil
}
