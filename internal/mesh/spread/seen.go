package spread

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"time"

	"tallowreach.example/echomem/internal/hashtable"
	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/wire"
)

// state is what this node has of a claim.
type state uint8

const (
	// named is a claim of which only the key has come.
	named state = iota
	// queued is in the inbox, and failed has been there but was not accepted.
	queued
	failed
	stored
)

// trees is a set of trees.
type trees uint8

const bothTrees trees = 1<<wire.Trees - 1

func only(tree int) trees { return 1 << tree }

// entry is one live claim.
type entry struct {
	key wire.Key
	// position is its place in the log, if it is stored.
	position uint64
	// askedAt is when a neighbour was last asked for it.
	askedAt time.Duration
	state   state
	// pulled is set if a pull has brought it among others, here or below. Down is the trees whose waves have, and up those in which a child has.
	// Sent is those in which a wave of this node's making has named it, and echoed those in which its name will do.
	pulled                 bool
	down, up, sent, echoed trees
}

func (e *entry) isNamed() bool  { return e.state == named }
func (e *entry) isQueued() bool { return e.state == queued }
func (e *entry) isStored() bool { return e.state == stored }

// seen finds the claims of the last few seconds by key. One that it has forgotten costs a second look by the store.
type seen struct {
	// Each generation takes entries for links.MaxSilence, or until it has maxBehind.
	young, old generation
	turnedAt   time.Duration
	next       []entry
	// salt keeps a peer from choosing keys that crowd the table.
	salt [2]uint64
}

type generation struct {
	table hashtable.Table
	slabs []*[256]entry
}

// from returns the rest of a slab, from the entry with a number on. Numbers start at 1.
func (g *generation) from(number uint32) []entry { return g.slabs[(number-1)>>8][uint8(number-1):] }

func (s *seen) age(now time.Duration) {
	if now > s.turnedAt+links.MaxSilence || s.young.table.Len() > maxBehind {
		s.old, s.young, s.turnedAt, s.next = s.young, generation{table: hashtable.New(s.young.table.Len())}, now, nil
	}
}

// find returns a key's entry, which is new if there was none. Most lists name claims in the order in which they first
// came, so it tries the entry after the last that it found.
func (s *seen) find(key wire.Key) *entry {
	if len(s.next) == 0 || s.next[0].key != key || key == (wire.Key{}) {
		s.next = s.search(key)
	}
	e := &s.next[0]
	s.next = s.next[1:]
	return e
}

func (s *seen) tag(key wire.Key) uint32 {
	high, low := bits.Mul64(binary.LittleEndian.Uint64(key[:])^s.salt[0], binary.LittleEndian.Uint64(key[8:])^s.salt[1])
	return uint32(high ^ low)
}

// prefetch loads what a search for each of some keys reads first. In a loop of their own, the cache misses overlap.
func (s *seen) prefetch(keys []wire.Key) {
	for _, key := range keys {
		for _, g := range [...]*generation{&s.young, &s.old} {
			if cell := g.table.Home(s.tag(key)); cell != nil {
				cell.Load()
			}
		}
	}
}

// search returns the rest of a slab, from a key's entry on.
func (s *seen) search(key wire.Key) []entry {
	tag, young := s.tag(key), &s.young
	place := young.table.Seek(tag, func(number uint32) bool { return young.from(number)[0].key == key })
	if place.Number != 0 {
		return young.from(place.Number)
	}
	if number := s.old.table.Get(tag, func(number uint32) bool { return s.old.from(number)[0].key == key }); number != 0 {
		return s.old.from(number)
	}
	number := uint32(young.table.Len() + 1)
	if uint8(number) == 1 {
		young.slabs = append(young.slabs, new([256]entry))
	}
	young.table.Set(place, number)
	young.from(number)[0].key = key
	return young.from(number)
}

// findAll appends the entries of some keys.
func (s *seen) findAll(dst []*entry, keys []wire.Key) []*entry {
	dst = slices.Grow(dst, len(keys))
	for _, key := range keys {
		dst = append(dst, s.find(key))
	}
	return dst
}

// Forget follows a drop. A neighbour may yet bring or name one of its claims again, which must not then pass for stored.
func (s *Spread) Forget(dropped func(position uint64) bool) {
	for _, slab := range slices.Concat(s.seen.old.slabs, s.seen.young.slabs) {
		for i := range slab {
			if e := &slab[i]; e.isStored() && dropped(e.position) {
				*e = entry{key: e.key, position: e.position}
			}
		}
	}
}
