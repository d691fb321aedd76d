package sig

import (
	"crypto/ed25519"
	"crypto/sha512"
	"fmt"
	"slices"
	"testing"

	"github.com/hdevalence/ed25519consensus"
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

type sample struct {
	name      string
	key       PublicKey
	message   []byte
	signature Signature
	valid     bool
}

// messageOf returns some values as text of the length that a batch takes.
func messageOf(values ...any) []byte {
	message := make([]byte, BatchMessageSize)
	copy(message, fmt.Sprint(values...))
	return message
}

func honest(i int) sample {
	key, message := NewPrivateKey([32]byte{byte(i), byte(i >> 8)}), messageOf(i)
	return sample{"honest", key.Public(), message, key.Sign(message), true}
}

// crafted signs with the secret a and the nonce r, adding a point of small order to the key and to R.
func crafted(t *testing.T, a, r uint64, keyTorsion, nonceTorsion int) sample {
	point := func(n uint64, torsion int) (encoded curve.CompressedEdwardsY) {
		var p curve.EdwardsPoint
		p.MulBasepoint(curve.ED25519_BASEPOINT_TABLE, scalar.NewFromUint64(n))
		encoded.SetEdwardsPoint(p.Add(&p, curve.EIGHT_TORSION[torsion]))
		return encoded
	}
	key, nonce, message := point(a, keyTorsion), point(r, nonceTorsion), messageOf("crafted")
	hash := sha512.Sum512(slices.Concat(nonce[:], key[:], message))
	s, err := scalar.NewFromBytesModOrderWide(hash[:])
	var signature Signature
	if err == nil {
		copy(signature[:], nonce[:])
		err = s.Add(s.Mul(s, scalar.NewFromUint64(a)), scalar.NewFromUint64(r)).ToBytes(signature[32:])
	}
	if err != nil {
		t.Fatal(err)
	}
	name := fmt.Sprintf("a=%d+T%d r=%d+T%d", a, keyTorsion, r, nonceTorsion)
	return sample{name, PublicKey(key), message, signature, a != 0}
}

func samples(t *testing.T) []sample {
	var all []sample
	for torsion := range 8 {
		all = append(all, crafted(t, 5, 9, 0, torsion), crafted(t, 5, 9, torsion, 0), crafted(t, 5, 0, 3, torsion), crafted(t, 0, 9, torsion, 0))
	}
	flipped, highS, offCurve, longR := honest(1), honest(2), honest(3), crafted(t, 5, 0, 0, 0)
	flipped.signature[40] ^= 1
	highS.signature[63] |= 0x80
	offCurve.key = PublicKey{2}
	longR.signature[31] |= 0x80
	for name, s := range map[string]sample{"flipped": flipped, "high S": highS, "key off the curve": offCurve, "non-canonical R": longR} {
		s.name, s.valid = name, false
		all = append(all, s)
	}
	return all
}

func TestSingleAndBatchAcceptTheSameSignatures(t *testing.T) {
	stricterElsewhere := 0
	for _, s := range samples(t) {
		if got := NewVerifier(s.key).Verify(s.message, s.signature); got != s.valid {
			t.Errorf("%s: alone, got %v", s.name, got)
		}
		if s.valid && !ed25519consensus.Verify(s.key[:], s.message, s.signature[:]) {
			t.Errorf("%s: a second cofactored verifier refuses it", s.name)
		}
		if s.valid && !ed25519.Verify(s.key[:], s.message, s.signature[:]) {
			stricterElsewhere++
		}
		var batch Batch
		for _, others := range []int{0, 3, 120} { // each size takes another path in the library
			for i := range others {
				h := honest(i)
				batch.Add(NewVerifier(h.key), h.message, h.signature)
			}
			batch.Add(NewVerifier(s.key), s.message, s.signature)
			if got := batch.Verify(); !slices.Equal(got, append(slices.Repeat([]bool{true}, others), s.valid)) {
				t.Errorf("%s: beside %d others, got %v", s.name, others, got)
			}
		}
	}
	if stricterElsewhere == 0 {
		t.Error("no sample tells the cofactored rule from the standard library's")
	}
}
