package main

import (
	"math"

	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// The formulas are those of RFC 8032, section 5.1.4, with its letters. A doubling and an addition both end with the
// same four products of E, F, G and H, so each stops short of those and leaves them to finish.

// point is the four slots of a point in memory, under the names that they have before and after a first half.
type point struct{ x, y, z, t, e, h, f, g slot }

func pointAt(p operand.Mem) point {
	at := func(i int, most uint64) slot { return slot{p.Offset(i * elementBytes), most} }
	return point{
		at(0, loose), at(1, loose), at(2, loose), at(3, loose),
		at(0, carried), at(1, carried), at(2, carried), at(3, carried),
	}
}

func beginDouble(p point) {
	x, y := p.x.load(), p.y.load()
	sum := x.plus(y)
	a, b := x.carry().squared(), y.carry().squared()
	h, g := a.plus(b), a.minus(b)
	p.h.store(h.carry())
	p.e.store(h.minus(sum.carry().squared()).carry())
	p.g.store(g.carry())
	zz := p.z.load().carry().squared()
	p.f.store(zz.plus(zz).plus(g).carry())
}

// beginAdd adds a table's entry. The negative of an entry has its first two numbers swapped and its third negated.
func beginAdd(p point, entries lanes, negative reg.Register) {
	first, second := entries.load(0), entries.load(1)
	var sum, difference words
	for i := range first {
		sum[i], difference[i] = choose(negative, second[i], first[i]), choose(negative, first[i], second[i])
	}
	a := p.y.load().minus(p.x.load()).carry().times(difference.unpack())
	b := p.y.load().plus(p.x.load()).carry().times(sum.unpack())
	p.e.store(b.minus(a).carry())
	p.h.store(b.plus(a).carry())

	third := entries.load(2).unpack()
	opposite := third.negated()
	c := eachLimb(func(i int) limb { return choose(negative, opposite[i], third[i]) }).times(p.t.load().carry())
	z := p.z.load()
	d := z.plus(z)
	p.f.store(d.minus(c).carry())
	p.g.store(d.plus(c).carry())
}

func finish(p point, wantT reg.Register) {
	e, f := p.e.load(), p.f.load()
	p.x.store(e.times(f))
	g := p.g.load()
	p.z.store(f.times(g))
	h := p.h.load()
	p.y.store(g.times(h))
	asm.TESTB(wantT, wantT)
	asm.JZ(operand.LabelRef("done"))
	p.t.store(e.times(h))
	asm.Label("done")
}

// lanes is the address of a table's entry for each lane.
type lanes [8]operand.Mem

// words is eight numbers below 2^255, in four words each.
type words [4]limb

const (
	numberBytes = 32
	signBit     = 0x80
)

// findEntries reads each lane's digit, which lie 8 bytes apart. The mask keeps every address within its table.
func findEntries(tables, digits operand.Mem, mask reg.Register) (entries lanes, negative reg.Register) {
	for lane := range entries {
		r := asm.GP64()
		asm.MOVBQZX(digits.Offset(8*lane), r)
		asm.ANDQ(mask, r)
		asm.IMUL3Q(operand.U8(3*numberBytes), r, r)
		asm.ADDQ(tables.Offset(8*lane), r)
		entries[lane] = operand.Mem{Base: r}
	}
	negative = asm.K()
	asm.VPTESTMQ(digits, constant(signBit), negative)
	return entries, negative
}

// load transposes one number of each lane's entry. Loads and shuffles are faster than a gather.
func (entries lanes) load(number int) (w words) {
	var pairs, even, odd [2]limb
	for half := range 2 {
		for i := range pairs { // each holds the numbers of two lanes that are two apart
			lane := 4*half + i
			pairs[i] = newLimb(math.MaxUint64)
			asm.VBROADCASTI64X4(entries[lane].Offset(number*numberBytes), pairs[i])
			asm.VINSERTI64X4(operand.U8(1), entries[lane+2].Offset(number*numberBytes), pairs[i], pairs[i])
		}
		even[half], odd[half] = newLimb(math.MaxUint64), newLimb(math.MaxUint64)
		asm.VPUNPCKLQDQ(pairs[1], pairs[0], even[half])
		asm.VPUNPCKHQDQ(pairs[1], pairs[0], odd[half])
	}
	const evenQuarters, oddQuarters = 0b10_00_10_00, 0b11_01_11_01
	for i := range w {
		from, quarters := [2][2]limb{even, odd}[i%2], [2]operand.U8{evenQuarters, oddQuarters}[i/2]
		w[i] = newLimb(math.MaxUint64)
		asm.VSHUFI64X2(quarters, from[1], from[0], w[i])
	}
	w[3].most = math.MaxInt64
	return w
}

func (w words) unpack() element {
	mask := constant(limbMask)
	return eachLimb(func(i int) limb {
		switch shift := uint8(i * limbBits % 64); i {
		case 0:
			return w[0].masked(mask)
		case 4:
			return w[3].shiftedDown(shift)
		default:
			straddling := newLimb(math.MaxUint64)
			asm.VPSHRDQ(operand.U8(shift), w[i], w[i-1], straddling)
			return straddling.masked(mask)
		}
	})
}

func curveKernels() {
	kernel("beginDouble", "p *byte", func() { beginDouble(pointAt(pointer("p"))) })
	kernel("beginAdd", "p, tables, digits *byte, mask uint64", func() {
		entries, negative := findEntries(pointer("tables"), pointer("digits"), parameter("mask"))
		beginAdd(pointAt(pointer("p")), entries, negative)
	})
	kernel("finish", "p *byte, wantT bool", func() {
		finish(pointAt(pointer("p")), asm.Load(asm.Param("wantT"), asm.GP8()))
	})
	kernel("prefetch", "table *byte, bytes int", func() {
		table, left := pointer("table"), parameter("bytes")
		asm.Label("again")
		asm.PREFETCHT0(table.Idx(left, 1).Offset(-limbBytes))
		asm.SUBQ(operand.U8(limbBytes), left)
		asm.JG(operand.LabelRef("again"))
	})
}
