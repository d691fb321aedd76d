package pack

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

const (
	leastCopy = 4
	// gramPadding is how many bytes of capacity must follow any place that is looked up.
	gramPadding = 16
	placeBits   = 21
	multiplier  = 0x9e3779b97f4a7c15

	// A longCopy is taken without a look for a better one at the next place.
	longCopy = 32
	// worthLeaning is how much longer a copy from an earlier payload must be than any other.
	worthLeaning = 24
)

// grams finds places in a dictionary's text by how they begin. It is a trie in a hash table: a place is entered
// under the shortest of its beginnings whose entry is free. An entry is some bits of the hash, and the place.
type grams []uint32

// gramHashes hashes the first 5, 7, 10 and 16 bytes.
func gramHashes(b []byte) (of5, of7, of10, of16 uint64) {
	b = b[:gramPadding]
	first, second := binary.LittleEndian.Uint64(b), binary.LittleEndian.Uint64(b[8:])
	of8 := bits.RotateLeft64(first*multiplier, 29)
	return (first%(1<<40) + 1) * multiplier, (first%(1<<56) + 2) * multiplier, (of8 ^ second%(1<<16)) * multiplier, (of8 + second) * multiplier
}

func (g grams) entry(hash uint64) (entry *uint32, check uint32) {
	return &g[(hash>>32)*uint64(len(g))>>32], (uint32(hash>>30) | 1) << placeBits
}

// place returns a number of more than placeBits if there is none.
func (g grams) place(hash uint64) uint32 {
	entry, check := g.entry(hash)
	return *entry ^ check
}

// gramsOf favours the end of the text, which is the cheapest to copy from.
func gramsOf(text []byte) grams {
	g := make(grams, len(text)+1)
	for at := len(text) - gramPadding; at >= 0; at-- {
		of5, of7, of10, of16 := gramHashes(text[at:])
		for _, hash := range [...]uint64{of5, of7, of10, of16} {
			if entry, check := g.entry(hash); *entry == 0 {
				*entry = check | uint32(at)
				break
			}
		}
	}
	return g
}

func commonPrefix(a, b []byte) (n int) {
	most := min(len(a), len(b))
	for ; n+8 <= most; n += 8 {
		if differ := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); differ != 0 {
			return n + bits.TrailingZeros64(differ)/8
		}
	}
	for n < most && a[n] == b[n] {
		n++
	}
	return n
}

// match is a copy to a place of the text, from an earlier one or from the dictionary's known text. It saves about so many bits.
type match struct {
	at, from, length, saves int
	known                   bool
}

// consider takes what a copy costs in bits, and reckons a literal at 6.
func (m *match) consider(known bool, from, length, cost int) {
	if saves := 6*length - cost; saves > m.saves && length >= leastCopy {
		m.known, m.from, m.length, m.saves = known, from, length, saves
	}
}

func (e *encoder) recentEntry(text []byte) *uint16 {
	return &e.recent[binary.LittleEndian.Uint64(text[:8])<<24*multiplier>>(64-recentBits)]
}

// behind returns the last place before one at which some text may have been, or -1.
func (e *encoder) behind(at int, text []byte) int {
	if back := int(uint16(at) - *e.recentEntry(text)); back > 0 && back <= at {
		return at - back
	}
	return -1
}

// knows reports whether some noise is a hash that can be copied.
func (e *encoder) knows(noise []byte) bool {
	if len(noise) == timeSize {
		return false
	} else if from := e.behind(e.start, noise); from >= 0 && bytes.HasPrefix(e.text[from:], noise) {
		return true
	}
	var m match
	e.findKnown(&m, noise)
	return m.length == len(noise)
}

// find returns the best match for the text from a place on. It has no length if there is none.
func (e *encoder) find(at int) match {
	best, wanted := match{at: at}, e.text[at:]
	e.findKnown(&best, wanted)
	for _, shift := range e.shifts { // a template goes on after a gap
		if from := at + shift; from >= 0 && from < len(e.known) && e.known[from] == wanted[0] {
			best.consider(true, from, commonPrefix(e.known[from:], wanted), 12)
		}
	}
	if from := e.behind(at, wanted); from >= 0 {
		if length := commonPrefix(e.text[from:], wanted); from >= e.earliest || length >= best.length+worthLeaning {
			best.consider(false, from, length, 11+bits.Len(uint(at-from)))
		}
	}
	return best
}

func (e *encoder) findKnown(best *match, wanted []byte) {
	of5, of7, of10, of16 := gramHashes(wanted)
	g, tries := e.grams, e.effort
	for _, place := range [...]uint32{g.place(of16), g.place(of10), g.place(of7), g.place(of5)} { // all at once, so that the cache's misses overlap
		if place < 1<<placeBits && tries > 0 {
			known := e.known[place:]
			best.consider(true, int(place), commonPrefix(known, wanted), 8+max(14, bits.Len(uint(len(known)))))
			tries--
		}
	}
}
