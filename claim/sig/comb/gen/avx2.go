package main

import (
	"fmt"

	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// avx2 takes four lanes at a time. Its 16 registers are too few for the formulas, so allocate keeps the rest in memory.
type avx2 struct {
	// homes is where a register's value is in memory.
	homes map[reg.ID]operand.Mem
	// floats holds the limbs that have been converted, none of which is ever overwritten.
	floats map[reg.ID]reg.VecVirtual
}

func (avx2) name() string             { return "avx2" }
func (avx2) width() int               { return 4 }
func (avx2) register() reg.VecVirtual { return asm.YMM() }
func (avx2) move(from, to operand.Op) { asm.VMOVDQU(from, to) }

func (avx2) and(a, b, into reg.Register) { asm.VPAND(a, b, into) }

func (p avx2) broadcast(value uint64) reg.VecVirtual {
	r := asm.YMM()
	p.homes[r.ID()] = data(fmt.Sprintf("v%x", value), value, value, value, value)
	return r
}

// testBit moves the bit to the top, which is all that a blend reads.
func (avx2) testBit(words operand.Mem, bit uint8) reg.Register {
	return apply(asm.VPSLLQ, operand.U8(63-bit), load(words))
}

func (avx2) blend(mask, ifSet, ifClear, into reg.Register) { asm.VBLENDVPD(mask, ifSet, ifClear, into) }

func (avx2) transpose(from []operand.Mem) (words [4]reg.VecVirtual) {
	for half := range 2 {
		var pairs [2]reg.VecVirtual
		for i := range pairs { // each holds two words of two lanes that are two apart
			pairs[i] = asm.YMM()
			asm.VBROADCASTI128(from[i].Offset(16*half), pairs[i])
			asm.VINSERTI128(operand.U8(1), from[i+2].Offset(16*half), pairs[i], pairs[i])
		}
		words[2*half], words[2*half+1] = apply(asm.VPUNPCKLQDQ, pairs[1], pairs[0]), apply(asm.VPUNPCKHQDQ, pairs[1], pairs[0])
	}
	return words
}

// picker chooses within each quarter of a row by halves of words, and then among the quarters.
func (p avx2) picker(digits operand.Mem) func(operand.Mem) reg.VecVirtual {
	low := apply(asm.VPSLLQ, operand.U8(1), op(asm.VPAND, p.broadcast(3), load(digits)))
	halves := op(asm.VPOR, p.broadcast(1<<32), op(asm.VPOR, low, apply(asm.VPSLLQ, operand.U8(32), low)))
	odd, upper := p.testBit(digits, 2), p.testBit(digits, 3)
	return func(row operand.Mem) reg.VecVirtual {
		quarter := func(i int) limb { return limb{VecVirtual: apply(asm.VPERMD, row.Offset(i*registerBytes), halves)} }
		return choose(upper, choose(odd, quarter(3), quarter(2)), choose(odd, quarter(1), quarter(0))).VecVirtual
	}
}

// op writes an instruction of two operands, of which the first may stay in memory.
func op(instruction func(a, b, into operand.Op), a, b operand.Op) reg.VecVirtual {
	r := asm.YMM()
	instruction(a, b, r)
	return r
}

func (avx2) straddle(high, low reg.Register, n uint8) reg.VecVirtual {
	return op(asm.VPOR, apply(asm.VPSLLQ, operand.U8(64-n), high), apply(asm.VPSRLQ, operand.U8(n), low))
}

func (avx2) bitwise(function truthTable, x, y, z reg.Register) reg.VecVirtual {
	differing := op(asm.VPXOR, z, y)
	switch function {
	case parity:
		return op(asm.VPXOR, x, differing)
	case choice:
		return op(asm.VPXOR, z, op(asm.VPAND, x, differing))
	default: // where y and z differ, x decides the majority
		return op(asm.VPXOR, op(asm.VPAND, z, y), op(asm.VPAND, x, differing))
	}
}

func (avx2) addSmallProduct(sum, a, b limb) limb {
	prove(max(a.most, b.most) < 1<<32, "the multiplier reads all of its operands")
	return sum.plus(limb{apply(asm.VPMULUDQ, b.VecVirtual, a.VecVirtual), productOfBounds(a.most, b.most)})
}
