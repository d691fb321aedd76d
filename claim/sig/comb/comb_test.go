package comb

import (
	"crypto/ed25519"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
)

// onEachProcessor runs a test with each set of instructions that this processor has.
func onEachProcessor(t *testing.T, test func(*testing.T)) {
	if !Available {
		t.Skip("needs AVX2")
	}
	for _, IFMA = range slices.Compact([]bool{false, IFMA}) {
		t.Run(map[bool]string{false: "avx2", true: "ifma"}[IFMA], test)
	}
}

var prime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

func (e *element) value(lane int) *big.Int {
	v := new(big.Int)
	for i := 4; i >= 0; i-- {
		v.Lsh(v, 51).Add(v, new(big.Int).SetUint64(e[i][lane]))
	}
	return v
}

func (e element) hasZero() (has bool) {
	reduce(&e)
	for lane := range lanes {
		has = has || e.get(lane) == number{}
	}
	return has
}

func TestTheFieldEqualsBigIntegersAtItsBounds(t *testing.T) { onEachProcessor(t, testField) }

func testField(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	draw := func() (e element) {
		for i := range 5 * lanes {
			edges := []uint64{0, 1, limbMask - 19, limbMask - 18, limbMask, limbMask, limbMask, limbMask + 1, 1<<60 - 1, 1 << 60, rng.Uint64() >> 4}
			e[i/lanes][i%lanes] = edges[rng.IntN(len(edges))]
		}
		return e
	}
	for name, op := range map[string]struct {
		ours func(r, a, b *element)
		big  func(r, a, b *big.Int) *big.Int
	}{
		"add": {add, (*big.Int).Add}, "subtract": {subtract, (*big.Int).Sub}, "multiply": {multiply, (*big.Int).Mul},
		"reduce": {func(r, a, _ *element) { *r = *a }, func(_, a, _ *big.Int) *big.Int { return a }},
		"square": {func(r, a, _ *element) { square(r, a); square(r, r); square(r, r) }, func(r, a, _ *big.Int) *big.Int { return r.Exp(a, big.NewInt(8), nil) }},
		"invert": {func(r, a, _ *element) { *r = *a; invert(r) }, func(r, a, _ *big.Int) *big.Int { r.ModInverse(a, prime); return r }},
	} {
		for range 5000 {
			var r element
			a, b := draw(), draw()
			if name == "invert" && a.hasZero() {
				continue
			}
			op.ours(&r, &a, &b)
			reduce(&r)
			for lane := range lanes {
				want := op.big(new(big.Int), a.value(lane), b.value(lane))
				if want.Mod(want, prime).Cmp(r.value(lane)) != 0 || slices.ContainsFunc(r[:], func(l [lanes]uint64) bool { return l[lane] > limbMask }) {
					t.Fatalf("%s of %v and %v gives %v, want %v", name, a.value(lane), b.value(lane), r.value(lane), want)
				}
			}
		}
	}
}

func TestDigitsSumToTheScalar(t *testing.T) {
	rng := rand.New(rand.NewPCG(2, 2))
	asBig := func(n number) *big.Int {
		var e element
		e.set(0, n)
		return e.value(0)
	}
	scalars := []number{{}, {1}, {2}, {order[0] - 1, order[1], 0, order[3]}, {1<<64 - 1, 1<<64 - 1, 1<<64 - 1, 1<<60 - 1}}
	for range 500 {
		scalars = append(scalars, number{rng.Uint64(), rng.Uint64(), rng.Uint64(), rng.Uint64() >> 4})
		scalars = append(scalars, number{rng.Uint64(), rng.Uint64(), rng.Uint64(), rng.Uint64() >> 2})
	}
	for i, k := range scalars {
		for _, size := range Sizes {
			s := size.key
			var d digits
			lane, sum := i%lanes, new(big.Int)
			d.set(lane, s, k)
			for at := range s.columns * s.teeth {
				step, tooth := at%s.columns, at/s.columns
				digit := d[step/8][8*lane+step%8]
				term := new(big.Int).Lsh(big.NewInt(1), uint(at))
				if plus := tooth == s.teeth-1 || digit>>tooth&1 == 1; plus == (digit >= 0x80) {
					term.Neg(term)
				}
				sum.Add(sum, term)
			}
			if sum.Mod(sum.Sub(sum, asBig(k)), asBig(order)).Sign() != 0 {
				t.Fatalf("the digits of %x in %v sum to %x", k, s, sum)
			}
		}
	}
}

// A verifier that passed nothing would be safe, and would make no test of its callers fail.
func TestHonestSignaturesPassAndAlteredOnesDoNot(t *testing.T) { onEachProcessor(t, testSignatures) }

func testSignatures(t *testing.T) {
	rng := rand.NewChaCha8([32]byte{3})
	var keys [][32]byte
	var all []Signature
	for range 600 {
		seed, message := make([]byte, 32), make([]byte, MessageSize)
		_, _ = rng.Read(seed)
		_, _ = rng.Read(message)
		key := ed25519.NewKeyFromSeed(seed)
		signature := ed25519.Sign(key, message)
		keys = append(keys, [32]byte(key[32:]))
		all = append(all, Signature{Key: [32]byte(key[32:]), Message: [MessageSize]byte(message), Signature: [64]byte(signature)})
	}
	w := new(Workspace)
	for _, size := range Sizes {
		for i, table := range size.Tables(keys) {
			all[i].Table = slices.Clone(table)
		}
		for _, n := range []int{600, 1, 2, 4, 5, 7, 8, 9, 12, 13, 16, 17, 24, 255, 256, 257} {
			for _, altered := range []int{-1, 0, n / 2, n - 1} {
				some := slices.Clone(all[:n])
				if altered >= 0 {
					some[altered].Signature[n%64] ^= 1
				}
				w.Check(size, some)
				for i, s := range some {
					if s.Passed != (i != altered) {
						t.Fatalf("by %v, of %d, with %d altered, number %d: passed is %t", size.key, n, altered, i, s.Passed)
					}
				}
			}
		}
	}
}

func TestATableOfZerosPassesNothing(t *testing.T) {
	onEachProcessor(t, func(t *testing.T) {
		for _, size := range Sizes {
			forged := []Signature{{Table: make(Table, size.Bytes())}}
			new(Workspace).Check(size, forged)
			if forged[0].Passed {
				t.Errorf("by %v, a signature of zeros passes", size.key)
			}
		}
	})
}
