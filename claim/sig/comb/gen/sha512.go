package main

import (
	"math/big"

	"github.com/mmcloughlin/avo/attr"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// SHA-512 as FIPS 180-4 gives it, with its letters. Its sums are meant to wrap, so they have no bounds.

// rootFraction returns the first 64 bits after the point of a root of n.
func rootFraction(n int64, degree uint) uint64 {
	scaled, root := new(big.Int).Lsh(big.NewInt(n), 64*degree), new(big.Int)
	for bit := 64 + 8; bit >= 0; bit-- {
		if root.SetBit(root, bit, 1); new(big.Int).Exp(root, big.NewInt(int64(degree)), nil).Cmp(scaled) > 0 {
			root.SetBit(root, bit, 0)
		}
	}
	return root.Mod(root, new(big.Int).Lsh(big.NewInt(1), 64)).Uint64()
}

// rootsOfPrimes stores rootFraction of each of the first primes.
func rootsOfPrimes(name string, count int, degree uint) operand.Mem {
	table := asm.StaticGlobal(name)
	asm.DataAttributes(attr.RODATA | attr.NOPTR)
	for n := int64(2); count > 0; n++ {
		if big.NewInt(n).ProbablyPrime(0) {
			asm.AppendDatum(operand.U64(rootFraction(n, degree)))
			count--
		}
	}
	return table
}

// Functions of three bits, as truth tables.
const (
	parity   operand.U8 = 0x96
	choice   operand.U8 = 0xca
	majority operand.U8 = 0xe8
)

func bitwise(function operand.U8, x, y, z reg.Register) reg.Register {
	r := asm.ZMM()
	asm.VMOVDQA64(x, r)
	asm.VPTERNLOGQ(function, z, y, r)
	return r
}

// sigma mixes two rotations of x with a third move, which is a rotation or a shift.
func sigma(x reg.Register, first, second operand.U8, move func(...operand.Op), third operand.U8) reg.Register {
	a, b, c := asm.ZMM(), asm.ZMM(), asm.ZMM()
	asm.VPRORQ(first, x, a)
	asm.VPRORQ(second, x, b)
	move(third, x, c)
	asm.VPTERNLOGQ(parity, c, b, a)
	return a
}

func accumulate(sum reg.Register, terms ...operand.Op) {
	for _, term := range terms {
		asm.VPADDQ(term, sum, sum)
	}
}

// hashKernels keeps the rounds in a loop of 16. Unrolled they would be 14 kB, which is slow to fetch after a sleep.
func hashKernels() {
	initial, rounds := rootsOfPrimes("initial", 8, 2), rootsOfPrimes("rounds", 80, 3)
	kernel("startHash", "state *byte", func() {
		state := pointer("state")
		for i := range 8 {
			r := asm.ZMM()
			asm.VPBROADCASTQ(initial.Offset(8*i), r)
			asm.VMOVDQU64(r, state.Offset(i*limbBytes))
		}
	})
	kernel("hashBlock", "state, block *byte", func() {
		state, block, k, left := pointer("state"), pointer("block"), operand.Mem{Base: asm.GP64()}, asm.GP64()
		load := func(from operand.Mem, into []reg.Register) {
			for i := range into {
				into[i] = asm.ZMM()
				asm.VMOVDQU64(from.Offset(i*limbBytes), into[i])
			}
		}
		var v [8]reg.Register
		var w [16]reg.Register
		load(state, v[:])
		load(block, w[:])
		asm.LEAQ(rounds, k.Base)
		asm.MOVQ(operand.U32(80/16), left)
		asm.Label("again")
		for t := range w {
			a, b, c, d, e, f, g, h := v[0], v[1], v[2], v[3], v[4], v[5], v[6], v[7]
			asm.VPADDQ_BCST(k.Offset(8*t), h, h)
			accumulate(h, w[t], bitwise(choice, e, f, g), sigma(e, 14, 18, asm.VPRORQ, 41))
			accumulate(d, h)
			accumulate(h, bitwise(majority, a, b, c), sigma(a, 28, 34, asm.VPRORQ, 39))
			v = [8]reg.Register{h, a, b, c, d, e, f, g}
			// The word for 16 rounds later.
			accumulate(w[t], w[(t+9)%16], sigma(w[(t+1)%16], 1, 8, asm.VPSRLQ, 7), sigma(w[(t+14)%16], 19, 61, asm.VPSRLQ, 6))
		}
		asm.ADDQ(operand.U32(8*16), k.Base)
		asm.DECQ(left)
		asm.JG(operand.LabelRef("again"))
		for i, r := range v {
			accumulate(r, state.Offset(i*limbBytes))
			asm.VMOVDQU64(r, state.Offset(i*limbBytes))
		}
	})
}
