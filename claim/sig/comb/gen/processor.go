package main

import (
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// processor is what differs between the sets of instructions. The formulas and their bounds do not.
type processor interface {
	name() string
	// width is how many of the eight lanes a register holds.
	width() int
	register() reg.VecVirtual
	broadcast(value uint64) reg.VecVirtual
	// move loads or stores, at any alignment.
	move(from, to operand.Op)
	and(a, b, into reg.Register)

	// times and squared take carried limbs.
	times(a, b element) element
	squared(a element) element
	// addSmallProduct adds all of a product of two small numbers. It may overwrite sum.
	addSmallProduct(sum, a, b limb) limb

	// testBit returns a mask of the lanes whose word in memory has a bit set.
	testBit(words operand.Mem, bit uint8) reg.Register
	blend(mask, ifSet, ifClear, into reg.Register)
	// transpose loads four words from each lane's address.
	transpose(from []operand.Mem) [4]reg.VecVirtual
	// picker returns what loads a whole row of 16 words, and picks among them in registers by the low four bits of each lane's digit.
	picker(digits operand.Mem) func(row operand.Mem) reg.VecVirtual
	// straddle shifts down the number of 128 bits that two words make.
	straddle(high, low reg.Register, n uint8) reg.VecVirtual
	bitwise(function truthTable, x, y, z reg.Register) reg.VecVirtual
}

// cpu is the processor being written for.
var cpu processor

// truthTable is a function of three bits.
type truthTable operand.U8

const (
	parity   truthTable = 0x96
	choice   truthTable = 0xca
	majority truthTable = 0xe8
)

// apply writes an instruction whose result goes to a new register.
func apply(instruction func(...operand.Op), operands ...operand.Op) reg.VecVirtual {
	r := cpu.register()
	instruction(append(operands, r)...)
	return r
}

func load(from operand.Mem) reg.VecVirtual {
	r := cpu.register()
	cpu.move(from, r)
	return r
}
