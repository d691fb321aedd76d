package comb

import (
	"testing"

	"filippo.io/edwards25519"
)

func TestMultiplesOfTheBaseAtTheEdges(t *testing.T) { onEachProcessor(t, testMultiples) }

func testMultiples(t *testing.T) {
	var scalars, want [][32]byte
	one, _ := edwards25519.NewScalar().SetCanonicalBytes(append([]byte{1}, make([]byte, 31)...))
	power := edwards25519.NewScalar().Set(one)
	for range 256 {
		for _, s := range []*edwards25519.Scalar{power, edwards25519.NewScalar().Subtract(power, one), edwards25519.NewScalar().Negate(power)} {
			scalars = append(scalars, [32]byte(s.Bytes()))
			want = append(want, [32]byte(new(edwards25519.Point).ScalarBaseMult(s).Bytes()))
		}
		power.Add(power, power)
	}
	if !new(Workspace).MultiplyBase(scalars) {
		t.Fatal("a multiple is off the curve")
	}
	for i := range want {
		if scalars[i] != want[i] {
			t.Errorf("multiple %d is %x, want %x", i, scalars[i], want[i])
		}
	}
}
