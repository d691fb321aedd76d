package main

import (
	"fmt"
	"math/bits"

	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
	"github.com/mmcloughlin/avo/x86"
)

// ifma is AVX-512 with its multiplier of 52 bits.
type ifma struct{}

// The multiplier reads only the low 52 bits of its operands, and gives no sign of the rest.
const multiplierBits = 52

func (ifma) name() string             { return "ifma" }
func (ifma) width() int               { return 8 }
func (ifma) register() reg.VecVirtual { return asm.ZMM() }
func (ifma) move(from, to operand.Op) { asm.VMOVDQU64(from, to) }

func (ifma) and(a, b, into reg.Register) { asm.VPANDQ(a, b, into) }

func (ifma) broadcast(value uint64) reg.VecVirtual {
	return apply(asm.VPBROADCASTQ, data(fmt.Sprintf("c%x", value), value))
}

func (ifma) testBit(words operand.Mem, bit uint8) reg.Register {
	mask := asm.K()
	asm.VPTESTMQ(words, cpu.broadcast(1<<bit), mask)
	return mask
}

func (ifma) blend(mask, ifSet, ifClear, into reg.Register) { asm.VPBLENDMQ(ifSet, ifClear, mask, into) }

// transpose uses loads and shuffles, which are faster than a gather.
func (ifma) transpose(from []operand.Mem) (words [4]reg.VecVirtual) {
	var pairs, even, odd [2]reg.VecVirtual
	for half := range 2 {
		for i := range pairs { // each holds the numbers of two lanes that are two apart
			pairs[i] = asm.ZMM()
			asm.VBROADCASTI64X4(from[4*half+i], pairs[i])
			asm.VINSERTI64X4(operand.U8(1), from[4*half+i+2], pairs[i], pairs[i])
		}
		even[half], odd[half] = apply(asm.VPUNPCKLQDQ, pairs[1], pairs[0]), apply(asm.VPUNPCKHQDQ, pairs[1], pairs[0])
	}
	const evenQuarters, oddQuarters = 0b10_00_10_00, 0b11_01_11_01
	for i := range words {
		halves, quarters := [2][2]reg.VecVirtual{even, odd}[i%2], [2]operand.U8{evenQuarters, oddQuarters}[i/2]
		words[i] = apply(asm.VSHUFI64X2, quarters, halves[1], halves[0])
	}
	return words
}

func (ifma) picker(digits operand.Mem) func(operand.Mem) reg.VecVirtual {
	return func(row operand.Mem) reg.VecVirtual {
		r := load(digits)
		asm.VPERMI2Q(load(row.Offset(limbBytes)), load(row), r)
		return r
	}
}

func (ifma) straddle(high, low reg.Register, n uint8) reg.VecVirtual {
	return apply(asm.VPSHRDQ, operand.U8(n), high, low)
}

func (ifma) bitwise(function truthTable, x, y, z reg.Register) reg.VecVirtual {
	r := apply(asm.VMOVDQA64, x)
	asm.VPTERNLOGQ(operand.U8(function), z, y, r)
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

func (ifma) addSmallProduct(sum, a, b limb) limb {
	_, high := productHalves(a, b)
	prove(high == 0, "a product has no high half")
	sum.addLow(a, b)
	return sum
}

// product is the ten columns of a multiplication. The high half of a product of
// limbs has weight 2^52, so it counts twice in the next column.
type product [10]*limb

func (z *product) column(k int) *limb {
	if z[k] == nil {
		z[k] = &limb{asm.ZMM(), 0}
		xor, _ := x86.VPXORQ(*z[k], *z[k], *z[k]) // the operands fit
		xor.Inputs = nil                          // or the register would count as in use from the function's start
		asm.Instruction(xor)
	}
	return z[k]
}

func (z *product) double() {
	for k, column := range z {
		if column != nil {
			z[k] = new(column.plus(*column))
		}
	}
}

// fold uses 2^255 = 19. It shifts and adds, because VPMULLQ is slow on Intel's processors.
func (z *product) fold() element {
	return eachLimb(func(i int) limb {
		high := *z[i+5]
		return z[i].plus(high).plus(high.plus(high)).plus(high.shiftedUp(4))
	})
}

// eachPair starts from the top, whose columns have the longer way to go.
func eachPair(do func(i, j int)) {
	for i := 4; i >= 0; i-- {
		for j := 4; j >= 0; j-- {
			do(i, j)
		}
	}
}

func (ifma) times(a, b element) element {
	var z product
	eachPair(func(i, j int) { z.column(i+j+1).addHigh(a[i], b[j]) })
	z.double()
	eachPair(func(i, j int) { z.column(i+j).addLow(a[i], b[j]) })
	return z.fold()
}

// squared takes each pair of limbs once. It adds the terms that count four times, then twice, then once.
func (ifma) squared(a element) element {
	var z product
	eachPair(func(i, j int) {
		if i < j {
			z.column(i+j+1).addHigh(a[i], a[j])
		}
	})
	z.double()
	eachPair(func(i, j int) {
		if i < j {
			z.column(i+j).addLow(a[i], a[j])
		} else if i == j {
			z.column(2*i+1).addHigh(a[i], a[i])
		}
	})
	z.double()
	for i := range a {
		z.column(2*i).addLow(a[i], a[i])
	}
	return z.fold()
}
