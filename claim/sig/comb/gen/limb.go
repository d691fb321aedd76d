package main

import (
	"fmt"
	"math/bits"

	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
	"github.com/mmcloughlin/avo/x86"
)

const (
	limbBits = 51
	limbMask = 1<<limbBits - 1
	// The multiplier reads only the low 52 bits of its operands, and gives no sign of the rest.
	multiplierBits = 52
)

// limb is a register of eight numbers, none of which exceeds most.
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

func newLimb(most uint64) limb { return limb{asm.ZMM(), most} }

var constants map[uint64]operand.Mem

func constant(value uint64) limb {
	if _, stored := constants[value]; !stored {
		constants[value] = asm.ConstData(fmt.Sprintf("c%x", value), operand.U64(value))
	}
	r := newLimb(value)
	asm.VPBROADCASTQ(constants[value], r)
	return r
}

func zero() limb {
	r := newLimb(0)
	xor, _ := x86.VPXORQ(r, r, r) // the operands fit
	xor.Inputs = nil              // or the register would count as in use from the function's start
	asm.Instruction(xor)
	return r
}

func (a limb) plus(b limb) limb {
	r := newLimb(sumOfBounds(a.most, b.most))
	asm.VPADDQ(b, a, r)
	return r
}

// from returns a constant less a.
func (a limb) from(value uint64) limb {
	prove(a.most <= value, "a difference is not negative")
	r := constant(value)
	asm.VPSUBQ(a, r, r)
	return r
}

func (a limb) shiftedDown(n uint8) limb {
	r := newLimb(a.most >> n)
	asm.VPSRLQ(operand.U8(n), a, r)
	return r
}

func (a limb) masked(mask limb) limb {
	r := newLimb(mask.most)
	asm.VPANDQ(mask, a, r)
	return r
}

func (a limb) times(b limb) limb {
	r := newLimb(productOfBounds(a.most, b.most))
	asm.VPMULLQ(b, a, r)
	return r
}

// productHalves bounds the low 52 bits of a product, and the bits above them.
func productHalves(a, b limb) (low, high uint64) {
	prove(max(a.most, b.most) < 1<<multiplierBits, "the multiplier reads all of its operands")
	upper, lower := bits.Mul64(a.most, b.most)
	if high = upper<<(64-multiplierBits) | lower>>multiplierBits; high == 0 {
		return lower, 0
	}
	return 1<<multiplierBits - 1, high
}

// addLow adds the low 52 bits of a product, in place.
func (a *limb) addLow(x, y limb) {
	low, _ := productHalves(x, y)
	a.most = sumOfBounds(a.most, low)
	asm.VPMADD52LUQ(y, x, *a)
}

// addHigh adds the bits of a product above the 52nd, in place.
func (a *limb) addHigh(x, y limb) {
	_, high := productHalves(x, y)
	a.most = sumOfBounds(a.most, high)
	asm.VPMADD52HUQ(y, x, *a)
}

// addProduct adds all of a small product, in place.
func (a *limb) addProduct(x, y limb) {
	_, high := productHalves(x, y)
	prove(high == 0, "a product has no high half")
	a.addLow(x, y)
}

// choose returns ifSet in the lanes that a mask register has, and otherwise ifClear.
func choose(mask reg.Register, ifSet, ifClear limb) limb {
	r := newLimb(max(ifSet.most, ifClear.most))
	asm.VPBLENDMQ(ifSet, ifClear, mask, r)
	return r
}
