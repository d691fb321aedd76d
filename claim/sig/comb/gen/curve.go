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

// beginAdd adds a table's entry. The negative of an entry has its first two numbers swapped, and negates the product with its third.
func beginAdd(p point, entry func(number int) words, negative reg.Register) {
	first, second := entry(0), entry(1)
	var sum, difference words
	for i := range first {
		sum[i], difference[i] = choose(negative, second[i], first[i]), choose(negative, first[i], second[i])
	}
	a := p.y.load().minus(p.x.load()).carry().times(difference.unpack())
	b := p.y.load().plus(p.x.load()).carry().times(sum.unpack())
	p.e.store(b.minus(a).carry())
	p.h.store(b.plus(a).carry())

	t := p.t.load()
	opposite := t.negated()
	c := eachLimb(func(i int) limb { return choose(negative, opposite[i], t[i]) }).carry().times(entry(2).unpack())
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
	done := cpu.name() + "Done"
	asm.JZ(operand.LabelRef(done))
	p.t.store(e.times(h))
	asm.Label(done)
}

// lanes is the address of a table's entry for each lane.
type lanes []operand.Mem

// words is a register of numbers below 2^255, in four words each.
type words [4]limb

const (
	numberBytes = 32
	signBit     = 7
)

// findEntries reads each lane's digit, which lie 8 bytes apart. The mask keeps every address within its table.
func findEntries(tables, digits operand.Mem, mask reg.Register) (entries lanes, negative reg.Register) {
	return addressEntries(tables, digits, mask, cpu.width()), cpu.testBit(digits, signBit)
}

func addressEntries(tables, digits operand.Mem, mask reg.Register, width int) (entries lanes) {
	for lane := range width {
		r := asm.GP64()
		asm.MOVBQZX(digits.Offset(8*lane), r)
		asm.ANDQ(mask, r)
		asm.IMUL3Q(operand.U8(3*numberBytes), r, r)
		asm.ADDQ(tables.Offset(8*lane), r)
		entries = append(entries, operand.Mem{Base: r})
	}
	return entries
}

// load transposes one number of each lane's entry.
func (entries lanes) load(number int) words {
	var from []operand.Mem
	for _, entry := range entries {
		from = append(from, entry.Offset(number*numberBytes))
	}
	return wordsOf(cpu.transpose(from))
}

// chooseSecretly gives the numbers of each lane's entry, from a table that has each word of its 16 entries in a row.
func chooseSecretly(table, digits operand.Mem) func(number int) words {
	const rowBytes = 16 * 8
	pick := cpu.picker(digits)
	return func(number int) words {
		var chosen [4]reg.VecVirtual
		for i := range chosen {
			chosen[i] = pick(table.Offset((len(chosen)*number + i) * rowBytes))
		}
		return wordsOf(chosen)
	}
}

func wordsOf(registers [4]reg.VecVirtual) (w words) {
	for i, r := range registers {
		w[i] = limb{r, math.MaxUint64}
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
			return limb{cpu.straddle(w[i].VecVirtual, w[i-1].VecVirtual, shift), math.MaxUint64}.masked(mask)
		}
	})
}

func curveKernels() {
	kernel("beginDouble", "p *byte, used int", func() { beginDouble(pointAt(pointer("p"))) })
	kernel("beginAdd", "p, tables, digits *byte, mask uint64, used int", func() {
		entries, negative := findEntries(pointer("tables"), pointer("digits"), parameter("mask"))
		beginAdd(pointAt(pointer("p")), entries.load, negative)
	})
	kernel("beginAddSecret", "p, table, digits *byte, used int", func() {
		table, digits := operand.Mem{Base: parameter("table")}, pointer("digits")
		beginAdd(pointAt(pointer("p")), chooseSecretly(table, digits), cpu.testBit(digits, signBit))
	})
	kernel("finish", "p *byte, wantT bool, used int", func() {
		finish(pointAt(pointer("p")), asm.Load(asm.Param("wantT"), asm.GP8()))
	})
	function("prefetchEntries", "tables, digits *byte, mask uint64", func() {
		tables, digits := operand.Mem{Base: parameter("tables")}, operand.Mem{Base: parameter("digits")}
		for _, entry := range addressEntries(tables, digits, parameter("mask"), 8) {
			asm.PREFETCHT0(entry)
			asm.PREFETCHT0(entry.Offset(3*numberBytes - 1))
		}
		asm.RET()
	})
}
