package main

import (
	"math"
	"math/big"
	"math/bits"

	"github.com/mmcloughlin/avo/reg"
)

// AVX2's integer multiplier takes only 32 bits, so limbs are multiplied as floats, whose fused multiply-add rounds once.
// For a product ab = 2^51 H + L, where |L| < 2^51 in any mode of rounding:
//
//	high = ab + 2^103              rounds to 2^103 + 2^51 H, since floats of that size are 2^51 apart
//	t    = high - (2^103 + 3·2^51) is exactly 2^51 H - 3·2^51
//	low  = ab - t                  is exactly 2^52 + (L + 2^51), since floats of that size are 1 apart
//
// Read as integers, high is a constant plus H, and low a constant plus L + 2^51. They are summed as they are, modulo
// 2^64, and one addition at the end takes away the constants, and each 2^51 modulo p.

const (
	lowBase  = 0x1p52
	highBase = 0x1p103
)

func float(value float64) reg.VecVirtual { return cpu.broadcast(math.Float64bits(value)) }

// factor is a limb as floats.
type factor limb

func (p avx2) asFloats(a element) (f [5]factor) {
	base := float(lowBase)
	for i, l := range a {
		prove(l.most < lowBase, "a limb fits in a float's fraction")
		if p.floats[l.ID()] == nil {
			p.floats[l.ID()] = apply(asm.VSUBPD, base, op(asm.VPOR, base, l.VecVirtual))
		}
		f[i] = factor{p.floats[l.ID()], l.most}
	}
	return f
}

// term is a number with a constant added, modulo 2^64. The bound is of the number alone.
type term struct {
	limb
	bias uint64
	// lows is how many times the number holds an extra 2^51.
	lows int64
}

func (a factor) times(b factor) (low, high term) {
	upper, lower := bits.Mul64(a.most, b.most)
	most := upper<<(64-limbBits) | lower>>limbBits + 1
	prove(most < 1<<52, "a product is below 2^103")
	h := cpu.register()
	cpu.move(float(highBase), h)
	asm.VFMADD231PD(b.VecVirtual, a.VecVirtual, h)
	l := apply(asm.VSUBPD, float(highBase+3<<limbBits), h)
	asm.VFMSUB231PD(b.VecVirtual, a.VecVirtual, l)
	return term{limb{l, 1<<52 - 1}, math.Float64bits(lowBase), 1}, term{limb{h, most}, math.Float64bits(highBase), 0}
}

// plus takes a term with no register as zero.
func (a term) plus(b term) term {
	switch {
	case a.VecVirtual == nil:
		return b
	case b.VecVirtual == nil:
		return a
	}
	return term{b.limb.plus(a.limb), a.bias + b.bias, a.lows + b.lows}
}

func (a term) timesNineteen() term {
	return a.plus(a).plus(a).plus(term{a.shiftedUp(4), a.bias << 4, a.lows << 4})
}

func (p avx2) times(a, b element) element { return multiplyFloats(p.asFloats(a), p.asFloats(b), false) }

func (p avx2) squared(a element) element { return multiplyFloats(p.asFloats(a), p.asFloats(a), true) }

// multiplyFloats goes column by column, from the top. A square takes each pair of limbs once.
func multiplyFloats(a, b [5]factor, square bool) element {
	var once, twice [10]term
	var result [5]term
	for k := 8; k >= -1; k-- {
		for i := max(0, k-4); i <= min(k, 4) && (!square || i <= k-i); i++ {
			sums := &once
			if square && i < k-i {
				sums = &twice
			}
			low, high := a[i].times(b[k-i])
			sums[k], sums[k+1] = sums[k].plus(low), sums[k+1].plus(high)
		}
		column := twice[k+1].plus(twice[k+1]).plus(once[k+1])
		if k+1 >= 5 {
			result[k+1-5] = column.timesNineteen() // 2^255 = 19
		} else {
			result[k+1] = result[k+1].plus(column)
		}
	}
	prime := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	correction := new(big.Int)
	for i, t := range result {
		correction.Sub(correction, new(big.Int).Lsh(big.NewInt(t.lows), uint(limbBits*(i+1))))
	}
	correction.Mod(correction, prime)
	return eachLimb(func(i int) limb {
		part := new(big.Int).Rsh(correction, uint(limbBits*i))
		value := part.And(part, big.NewInt(limbMask)).Uint64()
		return result[i].limb.plus(limb{cpu.broadcast(value - result[i].bias), value})
	})
}
