package main

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
)

type bitWriter struct {
	b    []byte
	acc  uint64
	used uint
}

// put takes up to 32 bits.
func (w *bitWriter) put(v uint64, n uint) {
	w.acc |= v << (w.used & 63)
	w.used += n
	if w.used >= 32 {
		w.b, w.acc, w.used = binary.LittleEndian.AppendUint32(w.b, uint32(w.acc)), w.acc>>32, w.used-32
	}
}

func (w *bitWriter) bits() int { return 8*len(w.b) + int(w.used) }

func (w *bitWriter) align() {
	for ; w.used > 0; w.used -= min(8, w.used) {
		w.b, w.acc = append(w.b, byte(w.acc)), w.acc>>8
	}
}

// bitReader needs 8 readable bytes after the last that it uses.
type bitReader struct {
	b  []byte
	at uint
}

func (r *bitReader) peek() uint64 { return binary.LittleEndian.Uint64(r.b[r.at>>3:]) >> (r.at & 7) }

func (r *bitReader) get(n uint) uint64 {
	v := r.peek() & (1<<n - 1)
	r.at += n
	return v
}

// code writes a number as a Huffman code for its size class, and then plain bits. There are four classes to a power of two.
type code struct {
	counts [classes]int
	word   [classes]uint16
	length [classes]uint8
	table  [1 << longest]uint8
}

const classes, longest = 256, 12

func classOf(v uint64) (class int, extra uint) {
	if v < 8 {
		return int(v), 0
	}
	extra = uint(bits.Len64(v) - 3)
	return int(4*extra) + int(v>>extra), extra
}

var classBase, classExtra = func() (base [classes]uint64, extra [classes]uint8) {
	for c := range 252 {
		base[c] = uint64(c)
		if c >= 8 {
			extra[c] = uint8(c/4 - 1)
			base[c] = uint64(4+c%4) << extra[c]
		}
	}
	return
}()

func (c *code) put(w *bitWriter, v uint64) {
	class, extra := classOf(v)
	c.counts[class]++
	v &= 1<<extra - 1
	if n := uint(c.length[class]); extra <= 20 {
		w.put(uint64(c.word[class])|v<<n, n+extra)
		return
	}
	w.put(uint64(c.word[class]), uint(c.length[class]))
	w.put(v&(1<<32-1), min(extra, 32))
	w.put(v>>32, extra-min(extra, 32))
}

func (c *code) get(r *bitReader) uint64 {
	v := r.peek()
	class := c.table[v&(1<<longest-1)]
	n, extra := uint(c.length[class]), uint(classExtra[class])
	if extra > 32 {
		r.at += n
		return classBase[class] | r.get(32) | r.get(extra-32)<<32
	}
	r.at += n + extra
	return classBase[class] | v>>(n&63)&(1<<(extra&63)-1)
}

// fit makes the code that suits what has been put so far. Every class gets a word.
func (c *code) fit() {
	for floor := 1; ; floor *= 2 {
		type tree struct {
			weight int
			leaves []int
		}
		var trees []tree
		for i, n := range c.counts {
			trees, c.length[i] = append(trees, tree{max(n, floor), []int{i}}), 0
		}
		for len(trees) > 1 {
			slices.SortStableFunc(trees, func(a, b tree) int { return cmp.Compare(a.weight, b.weight) })
			trees[1] = tree{trees[0].weight + trees[1].weight, append(trees[0].leaves, trees[1].leaves...)}
			trees = trees[1:]
			for _, leaf := range trees[0].leaves {
				c.length[leaf]++
			}
		}
		if slices.Max(c.length[:]) <= longest {
			break
		}
	}
	next := uint16(0)
	for n := uint8(1); n <= longest; n, next = n+1, next<<1 {
		for class := range classes {
			if c.length[class] == n {
				c.word[class], next = bits.Reverse16(next)>>(16-n), next+1
				for i := int(c.word[class]); i < len(c.table); i += 1 << n {
					c.table[i] = uint8(class)
				}
			}
		}
	}
	clear(c.counts[:])
}
