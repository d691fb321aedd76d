package main

import (
	"math/bits"

	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	limbBits = 51
	limbMask = 1<<limbBits - 1
)

// limb is a register of numbers, none of which exceeds most.
type limb struct {
	reg.VecVirtual
	most uint64
}

func prove(holds bool, what string) {
	if !holds {
		panic("cannot prove that " + what)
	}
}

func sumOfBounds(a, b uint64) uint64 {
	sum, overflow := bits.Add64(a, b, 0)
	prove(overflow == 0, "a sum fits in 64 bits")
	return sum
}

func productOfBounds(a, b uint64) uint64 {
	overflow, product := bits.Mul64(a, b)
	prove(overflow == 0, "a product fits in 64 bits")
	return product
}

func constant(value uint64) limb { return limb{cpu.broadcast(value), value} }

func (a limb) plus(b limb) limb {
	return limb{apply(asm.VPADDQ, b.VecVirtual, a.VecVirtual), sumOfBounds(a.most, b.most)}
}

// from returns a constant less a.
func (a limb) from(value uint64) limb {
	prove(a.most <= value, "a difference is not negative")
	return limb{apply(asm.VPSUBQ, a.VecVirtual, cpu.broadcast(value)), value}
}

func (a limb) shiftedDown(n uint8) limb {
	return limb{apply(asm.VPSRLQ, operand.U8(n), a.VecVirtual), a.most >> n}
}

func (a limb) shiftedUp(n uint8) limb {
	return limb{apply(asm.VPSLLQ, operand.U8(n), a.VecVirtual), productOfBounds(a.most, 1<<n)}
}

func (a limb) masked(mask limb) limb {
	r := limb{cpu.register(), mask.most}
	cpu.and(mask.VecVirtual, a.VecVirtual, r.VecVirtual)
	return r
}

// choose returns ifSet in the lanes that a mask has, and otherwise ifClear.
func choose(mask reg.Register, ifSet, ifClear limb) limb {
	r := limb{cpu.register(), max(ifSet.most, ifClear.most)}
	cpu.blend(mask, ifSet.VecVirtual, ifClear.VecVirtual, r.VecVirtual)
	return r
}
