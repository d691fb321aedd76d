package main

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"maps"
	"math/bits"
	"slices"
)

// phrases is a list of words and runs of words, commonest first. A text is the numbers of its phrases, so any one text can be
// read alone. Runs of hex digits take four bits a digit. A word that is not listed is spelt from shorter ones.
type phrases struct {
	blob  []byte
	spans []uint32 // offset<<8 | length; with length 0, the offset is a mark
	marks [2*mostHex + 1]uint32
	bytes [256]uint32

	words []wordSlot
	pairs []uint64 // first<<40 | second<<20 | joined
	leads []uint32 // a small filter of the words that can follow each phrase

	padded []byte
	tokens []token
	missed func(word []byte)
}

// A mark is the end of a text (0), so many hex digits (1 to 64), or so many digits of the evidence's own hash (65 to 128).
const mostHex, mostWord, mostPhrase = 64, 12, 64

type wordSlot struct {
	low          uint64
	high, number uint32
}

type token struct{ number, hexAt, hexLen uint32 }

const letter, digit, hexDigit = 1, 2, 4

var kinds = func() (k [256]uint8) {
	for c := range 256 {
		if c >= 0x80 || uint8(c|0x20)-'a' < 26 {
			k[c] = letter
		}
		if uint8(c)-'a' < 6 {
			k[c] |= hexDigit
		}
		if uint8(c)-'0' < 10 {
			k[c] = digit | hexDigit
		}
	}
	return k
}()

func (p *phrases) slot(b []byte, n int) (*wordSlot, wordSlot) {
	key := wordSlot{low: binary.LittleEndian.Uint64(b) & (1<<(8*uint(n)) - 1), high: binary.LittleEndian.Uint32(b[8:]) & (1<<(8*uint(max(n, 8)-8)) - 1)}
	for i := (key.low + uint64(key.high)*0x1234567) * 0x9e3779b97f4a7c15 >> 40; ; i++ {
		if s := &p.words[i&uint64(len(p.words)-1)]; s.low == key.low && s.high == key.high || s.low == 0 {
			return s, key
		}
	}
}

func (p *phrases) pair(first, second uint32) (*uint64, uint64) {
	key := uint64(first)<<20 | uint64(second)
	for i := key * 0x9e3779b97f4a7c15 >> 40; ; i++ {
		if s := &p.pairs[i&uint64(len(p.pairs)-1)]; *s == 0 || *s>>20 == key {
			return s, key << 20
		}
	}
}

func (p *phrases) emit(number uint32) {
	if n := len(p.tokens); n > 0 && p.leads[p.tokens[n-1].number]>>(number&31)&1 != 0 {
		if s, _ := p.pair(p.tokens[n-1].number, number); *s != 0 {
			p.tokens[n-1].number = uint32(*s & (1<<20 - 1))
			return
		}
	}
	p.tokens = append(p.tokens, token{number: number})
}

// letters counts the letters with which eight bytes start.
func letters(b []byte) int {
	const ones = 0x0101010101010101
	w := binary.LittleEndian.Uint64(b)
	low := (w | 0x20*ones) & (0x7f * ones)
	return bits.TrailingZeros64(^(w|(low+(0x80-'a')*ones)&^(low+(0x7f-'z')*ones))&(0x80*ones)) / 8
}

func (p *phrases) split(text string) []token {
	p.padded, p.tokens = append(append(p.padded[:0], text...), make([]byte, 24)...), p.tokens[:0]
	b := p.padded
	for at := 0; at < len(text); {
		start := at
		if b[at] == ' ' {
			start++
		}
		end := start + letters(b[start:])
		if end == start+8 {
			end = min(end+letters(b[end:]), at+mostWord)
		}
		if kinds[b[end]]&digit != 0 {
			run := start
			for kinds[b[run]]&hexDigit != 0 && run-start < mostHex {
				run++
			}
			if run > end && run-start >= 3 {
				if start > at {
					p.emit(p.bytes[' '])
				}
				p.tokens, at = append(p.tokens, token{p.marks[run-start], uint32(start), uint32(run - start)}), run
				continue
			}
			for end-start < 2 && kinds[b[end]]&digit != 0 {
				end++
			}
		}
		if end-at < 2 {
			p.emit(p.bytes[b[at]])
			at++
			continue
		}
		if s, _ := p.slot(b[at:], end-at); s.low != 0 {
			p.emit(s.number)
			at = end
			continue
		}
		if p.missed != nil {
			p.missed(b[at:end])
		}
		for at < end {
			n, number := min(4, end-at), p.bytes[b[at]]
			for ; n > 1; n-- {
				if s, _ := p.slot(b[at:], n); s.low != 0 {
					number = s.number
					break
				}
			}
			p.emit(number)
			at += n
		}
	}
	p.tokens = append(p.tokens, token{number: p.marks[0]})
	return p.tokens
}

func (p *phrases) put(w *bitWriter, c *code, text string, hash []byte) {
	var spelt [64]byte
	hex.Encode(spelt[:], hash)
	for _, t := range p.split(text) {
		digits := text[t.hexAt : t.hexAt+t.hexLen]
		if t.hexLen > 0 && digits == string(spelt[:t.hexLen]) {
			c.put(w, uint64(p.marks[mostHex+t.hexLen]))
			continue
		}
		c.put(w, uint64(t.number))
		for i := range len(digits) {
			w.put(uint64(digits[i]&15+9*(digits[i]>>6)), 4)
		}
	}
}

// get writes a text at out[at:], which must have room to spare, and returns its end.
func (p *phrases) get(r *bitReader, c *code, out []byte, at int, hash []byte) int {
	for {
		v := r.peek()
		class := c.table[v&(1<<longest-1)]
		n, extra := uint(c.length[class]), uint(classExtra[class])
		r.at += n + extra
		span := p.spans[classBase[class]|v>>(n&63)&(1<<(extra&63)-1)]
		switch from, size := int(span>>8), int(span&255); {
		case size > 0:
			*(*[16]byte)(out[at:]) = [16]byte(p.blob[from:])
			if size > 16 {
				copy(out[at:], p.blob[from:from+size])
			}
			at += size
		case from == 0:
			return at
		case from > mostHex:
			hex.Encode(out[at:], hash[:(from-mostHex+1)/2])
			at += from - mostHex
		default:
			for ; from > 0; from -= 8 {
				const ones = 0x0101010101010101
				x := r.get(4 * uint(min(from, 8)))
				x = (x | x<<16) & 0x0000ffff0000ffff
				x = (x | x<<8) & 0x00ff00ff00ff00ff
				x = (x | x<<4) & (15 * ones)
				binary.LittleEndian.PutUint64(out[at:], x+'0'*ones+((x+6*ones)>>4&ones)*39)
				at += min(from, 8)
			}
		}
	}
}

// entry is a phrase in training: a mark, a word, or two earlier entries joined.
type entry struct {
	text          string
	mark          int
	first, second *entry
	number        uint32
	uses          int
}

func build(entries []*entry) *phrases {
	size := 1 << bits.Len(uint(len(entries)*3/2))
	p := &phrases{words: make([]wordSlot, size), pairs: make([]uint64, size), leads: make([]uint32, len(entries))}
	for i, e := range entries {
		e.number, e.uses = uint32(i), 0
	}
	for _, e := range entries {
		span := uint32(len(p.blob)<<8 | len(e.text))
		switch {
		case e.text == "":
			p.marks[e.mark], span = e.number, uint32(e.mark<<8)
		case e.first != nil:
			s, key := p.pair(e.first.number, e.second.number)
			*s = key | uint64(e.number)
			p.leads[e.first.number] |= 1 << (e.second.number & 31)
		case len(e.text) == 1:
			p.bytes[e.text[0]] = e.number
		default:
			s, key := p.slot(append([]byte(e.text), make([]byte, 16)...), len(e.text))
			*s, s.number = key, e.number
		}
		p.spans, p.blob = append(p.spans, span), append(p.blob, e.text...)
	}
	p.blob = append(p.blob, make([]byte, 16)...)
	return p
}

// learn lists the words of some distinct texts, then pieces to spell the rest, and then joins neighbours that go together.
func learn(sample []string) *phrases {
	var entries []*entry
	for mark := range 2*mostHex + 1 {
		entries = append(entries, &entry{mark: mark})
	}
	for c := range 256 {
		entries = append(entries, &entry{text: string([]byte{byte(c)})})
	}
	for _, pass := range []struct{ least, most, piece int }{{4, 24000, 0}, {12, 8000, 4}} {
		p, counts := build(entries), map[string]int{}
		p.missed = func(word []byte) {
			if pass.piece == 0 {
				counts[string(word)]++
			}
			for n := 2; n <= pass.piece; n++ {
				for i := 0; i+n <= len(word); i++ {
					counts[string(word[i:i+n])]++
				}
			}
		}
		for _, text := range sample {
			p.split(text)
		}
		for _, word := range commonest(counts, pass.least, pass.most) {
			entries = append(entries, &entry{text: word})
		}
	}
	const rounds = 9
	for round := range rounds {
		p, counts, total := build(entries), map[uint64]int{}, 0
		for i := round % 3; i < len(sample); i += 3 {
			tokens := p.split(sample[i])
			for j, t := range tokens {
				entries[t.number].uses++
				if j > 0 {
					counts[uint64(tokens[j-1].number)<<32|uint64(t.number)]++
				}
			}
			total += len(tokens)
		}
		maps.DeleteFunc(counts, func(key uint64, n int) bool {
			a, b := entries[key>>32], entries[uint32(key)]
			return a.text == "" || b.text == "" || len(a.text)+len(b.text) > mostPhrase || n*total < 6*a.uses*b.uses
		})
		joined := map[[2]*entry]*entry{}
		for _, e := range entries {
			joined[[2]*entry{e.first, e.second}] = e
		}
		var join func(a, b *entry) *entry // a word at a time, as split does
		join = func(a, b *entry) *entry {
			if b.first != nil {
				return join(join(a, b.first), b.second)
			} else if joined[[2]*entry{a, b}] == nil {
				entries = append(entries, &entry{text: a.text + b.text, first: a, second: b})
				joined[[2]*entry{a, b}] = entries[len(entries)-1]
			}
			return joined[[2]*entry{a, b}]
		}
		for _, key := range commonest(counts, 8, 3000) {
			if len(entries) < 43000 {
				join(entries[key>>32], entries[uint32(key)])
			}
		}
	}
	p := build(entries)
	for _, text := range sample {
		for _, t := range p.split(text) {
			entries[t.number].uses++
		}
	}
	slices.SortStableFunc(entries, func(a, b *entry) int { return cmp.Compare(b.uses, a.uses) })
	return build(entries)
}

func commonest[K cmp.Ordered](counts map[K]int, least, most int) []K {
	maps.DeleteFunc(counts, func(_ K, n int) bool { return n < least })
	keys := slices.SortedFunc(maps.Keys(counts), func(a, b K) int { return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a, b)) })
	return keys[:min(most, len(keys))]
}
