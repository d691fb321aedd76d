package main

// AVX2 multiplies numbers of 32 bits, so a limb is split into halves of 26 and 25 bits.

const lowBits = 26

func halves(a element) (h [10]limb) {
	mask := constant(1<<lowBits - 1)
	for i, l := range a {
		h[2*i], h[2*i+1] = l.masked(mask), l.shiftedDown(lowBits)
	}
	return h
}

func (p avx2) times(a, b element) element { return multiplyHalves(halves(a), halves(b), false) }

func (p avx2) squared(a element) element {
	h := halves(a)
	return multiplyHalves(h, h, true)
}

func multiplyHalves(a, b [10]limb, square bool) element {
	var wrapped, columns [10]limb
	for j := range b {
		if j > 0 && (!square || j >= 5) {
			wrapped[j] = smallProduct(b[j], constant(19))
		}
	}
	for k := range columns {
		var sums [3]*limb // of the terms that count once, twice and four times
		for i := range a {
			j, factor, doublings := (k-i+10)%10, b, 0
			if i > k {
				factor = wrapped
			}
			if square && i > j {
				continue
			} else if square && i < j {
				doublings++
			}
			doublings += i & j & 1
			sums[doublings] = new(smallProduct(a[i], factor[j]).plusAny(sums[doublings]))
		}
		for n := 2; n > 0; n-- {
			if sums[n] != nil {
				sums[n-1] = new(sums[n].plus(*sums[n]).plusAny(sums[n-1]))
			}
		}
		columns[k] = *sums[0]
	}
	mask := constant(1<<(limbBits-lowBits) - 1)
	return eachLimb(func(i int) limb {
		r := columns[2*i].plus(columns[2*i+1].masked(mask).shiftedUp(lowBits))
		excess := columns[(2*i+9)%10].shiftedDown(limbBits - lowBits)
		if i == 0 {
			excess = smallProduct(excess, constant(19))
		}
		return r.plus(excess)
	})
}

// plusAny adds b, if there is one.
func (a limb) plusAny(b *limb) limb {
	if b == nil {
		return a
	}
	return a.plus(*b)
}
