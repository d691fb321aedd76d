package main

import (
	"math/big"

	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// SHA-512 as FIPS 180-4 gives it, with its letters. Its sums are meant to wrap, so they have no bounds.

// rootFraction returns the first 64 bits after the point of a root of n.
func rootFraction(n int64, degree uint) uint64 {
	scaled, root := new(big.Int).Lsh(big.NewInt(n), 64*degree), new(big.Int)
	for bit := 64 + 8; bit >= 0; bit-- {
		root.SetBit(root, bit, 1)
		if new(big.Int).Exp(root, big.NewInt(int64(degree)), nil).Cmp(scaled) > 0 {
			root.SetBit(root, bit, 0)
		}
	}
	return root.Mod(root, new(big.Int).Lsh(big.NewInt(1), 64)).Uint64()
}

// rootsOfPrimes returns rootFraction of each of the first primes.
func rootsOfPrimes(count int, degree uint) (roots []uint64) {
	for n := int64(2); len(roots) < count; n++ {
		if big.NewInt(n).ProbablyPrime(0) {
			roots = append(roots, rootFraction(n, degree))
		}
	}
	return roots
}

func rotated(x reg.Register, n uint8) reg.Register { return cpu.straddle(x, x, n) }

func shifted(x reg.Register, n uint8) reg.Register { return apply(asm.VPSRLQ, operand.U8(n), x) }

// sigma mixes two rotations of x with a third move, which is a rotation or a shift.
func sigma(x reg.Register, first, second uint8, move func(reg.Register, uint8) reg.Register, third uint8) reg.Register {
	return cpu.bitwise(parity, rotated(x, first), rotated(x, second), move(x, third))
}

func sum(first reg.Register, terms ...reg.Register) reg.Register {
	for _, term := range terms {
		first = apply(asm.VPADDQ, term, first)
	}
	return first
}

func loadAll(from operand.Mem, count int) (all []reg.Register) {
	for i := range count {
		all = append(all, load(from.Offset(i*limbBytes)))
	}
	return all
}

func storeAll(all []reg.Register, to operand.Mem) {
	for i, r := range all {
		cpu.move(r, to.Offset(i*limbBytes))
	}
}

// hashKernels writes 16 rounds. All 80 would be 14 kB or more, which is slow to fetch after a sleep.
func hashKernels() {
	kernel("startHash", "state *byte", func() {
		var initial []reg.Register
		for _, root := range rootsOfPrimes(8, 2) {
			initial = append(initial, cpu.broadcast(root))
		}
		storeAll(initial, pointer("state"))
	})
	kernel("sixteenRounds", "state, schedule *byte, first int", func() {
		state, schedule, k := pointer("state"), pointer("schedule"), operand.Mem{Base: asm.GP64()}
		asm.LEAQ(data("rounds", rootsOfPrimes(80, 3)...), k.Base)
		asm.LEAQ(k.Idx(parameter("first"), 8), k.Base)
		v, w := loadAll(state, 8), loadAll(schedule, 16)
		for t := range w {
			a, b, c, d, e, f, g, h := v[0], v[1], v[2], v[3], v[4], v[5], v[6], v[7]
			t1 := sum(apply(asm.VPBROADCASTQ, k.Offset(8*t)), w[t], h, cpu.bitwise(choice, e, f, g), sigma(e, 14, 18, rotated, 41))
			v = []reg.Register{sum(cpu.bitwise(majority, a, b, c), sigma(a, 28, 34, rotated, 39), t1), a, b, c, sum(t1, d), e, f, g}
			// The word for 16 rounds later.
			w[t] = sum(sigma(w[(t+1)%16], 1, 8, shifted, 7), w[t], w[(t+9)%16], sigma(w[(t+14)%16], 19, 61, shifted, 6))
		}
		storeAll(v, state)
		storeAll(w, schedule)
	})
}
