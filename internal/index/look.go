package index

import "unsafe"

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

// PrefetchBytes starts to load some bytes, or the first kilobyte of many.
func PrefetchBytes(b []byte) {
	for i := 0; i < min(len(b), 1<<10); i += cacheLine {
		prefetch(unsafe.Pointer(&b[i]))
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
}

// Look fills in the hints of n keys of a table with Lookups, and passes over any nil key. A lookup
// is a chain of cache misses, so it takes each step for many keys, whose misses then overlap.
func (t *Table) Look(n int, at func(i int) (key []byte, h *Hint)) (err error) {
	var group [lookGroup]sought
	settled := t.settled()
	for i := 0; i < n && err == nil; {
		rest := group[:0]
		for ; i < n && len(rest) < lookGroup; i++ {
			if key, h := at(i); key != nil {
				*h = Hint{hash: hashKey(key), epoch: t.active.epoch}
				rest = append(rest, sought{key, h, headOf(key), tagOf(h.hash)})
			}
		}
		rest = t.active.look(rest)
		for _, m := range settled.memtables {
			rest = m.look(rest)
		}
		for j := 0; j < len(settled.runs) && len(rest) > 0 && err == nil; j++ {
			rest, err = settled.runs[j].look(t.db.cache, rest)
		}
		for _, s := range rest {
			if err != nil {
				*s.hint = Hint{}
			}
		}
	}
	return err
}

// look settles the keys that the memtable has, and returns the rest.
func (m *memtable) look(keys []sought) []sought {
	var places [lookGroup]uint8
	n := 0
	for i := range keys {
		if m.spans(keys[i].head) {
			m.prefetch(keys[i].tag)
			places[n], n = uint8(i), n+1
		}
	}
	tagged := places[:0]
	for _, i := range places[:n] {
		if m.prefetchEntry(keys[i].tag) {
			tagged = append(tagged, i)
		}
	}
	for _, i := range tagged {
		s := &keys[i]
		if value, ok := m.get(s.key, s.head, s.tag); ok {
			s.hint.keep(value)
			s.hint = nil
		}
	}
	return unsettled(keys, tagged)
}

// look settles the keys that the run has, and returns the rest.
func (r *run) look(c *cache, keys []sought) (_ []sought, err error) {
	var parts [lookGroup]*part
	var places [lookGroup]uint8
	n := 0
	for i := range keys {
		if s := &keys[i]; r.spans(s.head) {
			parts[i] = &r.parts[r.bounds.floor(s.key, s.head)]
			if f := parts[i].filter.Load(); f != nil {
				line, _ := f.locate(s.hint.hash)
				prefetch(unsafe.Pointer(line))
			}
			places[n], n = uint8(i), n+1
		}
	}
	passed := places[:0]
	for _, i := range places[:n] {
		if parts[i].mayHold(keys[i].hint.hash) {
			passed = append(passed, i)
		}
	}
	var buffer [2 * len(Hint{}.value)]byte
	for _, i := range passed {
		s := &keys[i]
		value, ok, readErr := r.search(c, parts[i], s.key, s.head, buffer[:0])
		if err = readErr; err != nil {
			break
		} else if ok {
			s.hint.keep(value)
			s.hint = nil
		}
	}
	return unsettled(keys, passed), err
}

// unsettled takes out the keys that have no hint any more, all of which are at some rising places.
func unsettled(keys []sought, places []uint8) []sought {
	for i := len(places) - 1; i >= 0; i-- {
		if last := len(keys) - 1; keys[places[i]].hint == nil {
			keys[places[i]], keys = keys[last], keys[:last]
		}
	}
	return keys
}
