package main

import "github.com/mmcloughlin/avo/operand"

// element is a register of numbers modulo p = 2^255 - 19, in five limbs of weight 2^51.
type element [5]limb

// Every limb in memory has one of two bounds. Only a carried one can be multiplied.
const (
	loose   = 1 << 60
	carried = 1<<limbBits + 1<<18
)

const (
	limbBytes    = 64
	elementBytes = 5 * limbBytes
)

func eachLimb(make func(i int) limb) (r element) {
	for i := range r {
		r[i] = make(i)
	}
	return r
}

// slot is an element in memory, with the bound that its writer proves and its reader assumes.
type slot struct {
	operand.Mem
	most uint64
}

func (s slot) load() element {
	return eachLimb(func(i int) limb { return limb{load(s.Offset(i * limbBytes)), s.most} })
}

func (s slot) store(a element) {
	for i, l := range a {
		prove(l.most <= s.most, "a stored limb is within its bound")
		cpu.move(l.VecVirtual, s.Offset(i*limbBytes))
	}
}

func (a element) plus(b element) element {
	return eachLimb(func(i int) limb { return a[i].plus(b[i]) })
}

// negated subtracts a from the least 2^n p that is above it in every limb.
func (a element) negated() element {
	n := 0
	for _, l := range a {
		for ; uint64(limbMask-18)<<n < l.most; n++ {
			prove(n < 64-limbBits, "a multiple of p is large enough")
		}
	}
	p := [5]uint64{limbMask - 18, limbMask, limbMask, limbMask, limbMask}
	return eachLimb(func(i int) limb { return a[i].from(p[i] << n) })
}

func (a element) minus(b element) element { return a.plus(b.negated()) }

// carry moves each limb's excess into the next, and the last's, worth 19 times as much, into the first.
func (a element) carry() element {
	mask := constant(limbMask)
	return eachLimb(func(i int) limb {
		r := a[i].masked(mask)
		if i > 0 {
			return r.plus(a[i-1].shiftedDown(limbBits))
		}
		return cpu.addSmallProduct(r, a[4].shiftedDown(limbBits), constant(19))
	})
}

func (a element) times(b element) element { return cpu.times(a, b) }

func (a element) squared() element { return cpu.squared(a) }

// reduced returns the one representative below p, with every limb below 2^51.
func (a element) reduced() element {
	a = a.carry()
	for _, l := range a {
		prove(l.most <= carried, "the value is below 2p")
	}
	atLeastP := constant(19) // is the carry out of a + 19
	for _, l := range a {
		atLeastP = l.plus(atLeastP).shiftedDown(limbBits)
	}
	a[0] = cpu.addSmallProduct(a[0], atLeastP, constant(19))
	for i := range 4 {
		a[i+1] = a[i+1].plus(a[i].shiftedDown(limbBits))
	}
	mask := constant(limbMask)
	return eachLimb(func(i int) limb { return a[i].masked(mask) })
}

func fieldKernels() {
	argument := func(name string) slot { return slot{pointer(name), loose} }
	binary := func(name string, most uint64, op func(a, b element) element) {
		kernel(name, "r, a, b *byte", func() { slot{pointer("r"), most}.store(op(argument("a").load(), argument("b").load())) })
	}
	binary("add", carried, func(a, b element) element { return a.plus(b).carry() })
	binary("subtract", carried, func(a, b element) element { return a.minus(b).carry() })
	binary("multiply", loose, func(a, b element) element { return a.carry().times(b.carry()) })
	kernel("reduce", "r *byte", func() {
		r := argument("r")
		r.store(r.load().reduced())
	})
	kernel("square", "r, a *byte", func() { argument("r").store(argument("a").load().carry().squared()) })
}
