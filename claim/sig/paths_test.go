package sig

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/hdevalence/ed25519consensus"
	"github.com/oasisprotocol/curve25519-voi/curve"

	"tallowreach.example/echomem/claim/sig/comb"
)

// eachPath runs a test with the library alone and then with each kind of vector that the processor has.
func eachPath(run func(name string)) {
	for _, path := range slices.Compact([][2]bool{{false, false}, {comb.Available, false}, {comb.Available, comb.IFMA}}) {
		vector, comb.IFMA = path[0], path[1]
		run(Implementation())
	}
}

// agree wants a batch on each path to give the library's verdict on each signature
// alone, and a second library to accept all that it does. It returns how many that is.
func agree(t *testing.T, samples []sample) (accepted int) {
	t.Helper()
	want, verifiers := make([]bool, len(samples)), map[PublicKey]*Verifier{}
	for i, s := range samples {
		if verifiers[s.key] == nil {
			verifiers[s.key] = NewVerifier(s.key)
		}
		if want[i] = verifiers[s.key].Verify(s.message, s.signature); want[i] {
			accepted++
		}
		if want[i] && !ed25519consensus.Verify(s.key[:], s.message, s.signature[:]) {
			t.Errorf("%s: the second library refuses it", s.name)
		}
	}
	all := slices.Collect(maps.Values(verifiers))
	half := slices.DeleteFunc(slices.Clone(all), func(v *Verifier) bool { return v.key[1]%2 != 0 })
	images := []*Tables{NewTables(nil, TablesBudget), NewTables(half, TablesBudget), NewTables(all, TablesBudget)}
	eachPath(func(path string) {
		// First every key has the smallest table, then every other has the largest, and then all have.
		for _, tables := range images {
			var batch Batch
			tables.Give(slices.Collect(maps.Values(verifiers)))
			for _, s := range samples {
				batch.Add(verifiers[s.key], s.message, s.signature)
			}
			for i, got := range batch.Verify() {
				s := samples[i]
				if got != want[i] {
					t.Errorf("%s, by %s: got %t for key %x, message %x, signature %x", s.name, path, got, s.key, s.message, s.signature)
				}
			}
		}
	})
	return accepted
}

func TestEveryFlippedBitIsRefusedOnEachPath(t *testing.T) {
	var samples []sample
	for bit := range 8 * (64 + 32 + 48) {
		key, message := NewPrivateKey([32]byte{byte(bit)}), bytes.Repeat([]byte{byte(bit)}, 48)
		sound := sample{"sound", key.Public(), message, key.Sign(message), true}
		all := slices.Concat(sound.signature[:], sound.key[:], message)
		all[bit/8] ^= 1 << (bit % 8)
		samples = append(samples, sound, sample{fmt.Sprint("bit ", bit), PublicKey(all[64:]), all[96:], Signature(all), false})
	}
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(samples), func(i, j int) { samples[i], samples[j] = samples[j], samples[i] })
	if accepted := agree(t, samples); accepted != len(samples)/2 {
		t.Errorf("%d of %d are accepted", accepted, len(samples))
	}
}

// edge is an encoding, and its point's discrete logarithm once any part of small order is left out.
type edge struct {
	encoded [32]byte
	log     *edwards25519.Scalar
}

// edges returns points of mixed and of small order with either sign, each y from p up, and some that are no point.
func edges(t *testing.T) (all []edge) {
	rng := rand.NewChaCha8([32]byte{2})
	for _, torsion := range curve.EIGHT_TORSION {
		var encoded curve.CompressedEdwardsY
		encoded.SetEdwardsPoint(torsion)
		small, err := new(edwards25519.Point).SetBytes(encoded[:])
		if err != nil {
			t.Fatal(err)
		}
		var wide [64]byte
		_, _ = rng.Read(wide[:])
		log, _ := edwards25519.NewScalar().SetUniformBytes(wide[:])
		mixed := small.Add(small, new(edwards25519.Point).ScalarBaseMult(log))
		all = append(all, edge{[32]byte(mixed.Bytes()), log}, edge{encoded, edwards25519.NewScalar()}, edge{[32]byte(wide[:]), log})
		encoded[31] ^= 0x80
		all = append(all, edge{encoded, edwards25519.NewScalar()})
	}
	for i := range byte(2 * 19) {
		y := [32]byte(bytes.Repeat([]byte{0xff}, 32))
		y[0], y[31] = 0xed+i/2, 0x7f|i<<7
		all = append(all, edge{y, edwards25519.NewScalar()})
	}
	return all
}

// plusOrder returns a signature whose S is the same scalar, not reduced.
func plusOrder(s Signature) Signature {
	order := [32]byte{0xed, 0xd3, 0xf5, 0x5c, 0x1a, 0x63, 0x12, 0x58, 0xd6, 0x9c, 0xf7, 0xa2, 0xde, 0xf9, 0xde, 0x14, 31: 0x10}
	carry := 0
	for i, b := range order {
		carry += int(s[32+i]) + int(b)
		s[32+i], carry = byte(carry), carry>>8
	}
	return s
}

func TestEveryPairOfEdgePointsGetsOneVerdict(t *testing.T) {
	var samples []sample
	points, cofactorless := edges(t), 0
	for i, key := range points {
		for j, nonce := range points {
			message := messageOf(i, j)
			hash := sha512.Sum512(slices.Concat(nonce.encoded[:], key.encoded[:], message))
			k, _ := edwards25519.NewScalar().SetUniformBytes(hash[:])
			signature := Signature(slices.Concat(nonce.encoded[:], k.MultiplyAdd(k, key.log, nonce.log).Bytes()))
			name := fmt.Sprintf("key %d, nonce %d", i, j)
			samples = append(samples, sample{name, key.encoded, message, signature, false}, sample{name + ", high S", key.encoded, message, plusOrder(signature), false})
			if ed25519.Verify(key.encoded[:], message, signature[:]) {
				cofactorless++
			}
		}
	}
	// The 8 keys of mixed order, with those 8 as the nonce, or one of the 14 canonical encodings among those of small order.
	if accepted := agree(t, samples); accepted != 8*(8+14) || cofactorless == 0 {
		t.Errorf("%d are accepted, and %d by the standard library", accepted, cofactorless)
	}
}

func FuzzBothPathsAgree(f *testing.F) {
	f.Add([]byte("seed"), []byte("message"), []byte{}, uint8(0))
	f.Add([]byte{}, []byte{}, []byte{0, 0, 1}, uint8(9))
	f.Fuzz(func(t *testing.T, seed, message, changes []byte, others uint8) {
		key := NewPrivateKey([32]byte(append(slices.Clip(seed), make([]byte, 32)...)))
		message = messageOf(string(message))
		public, signature := key.Public(), key.Sign(message)
		all := slices.Concat(signature[:], public[:])
		for i, change := range changes {
			all[i%len(all)] ^= change
		}
		samples := []sample{{"sound", public, message, signature, true}}
		for i := range int(others % 20) {
			samples = append(samples, honest(i))
		}
		if sound := len(samples); agree(t, append(samples, sample{"changed", PublicKey(all[64:]), message, Signature(all), false})) < sound {
			t.Error("an honest signature is refused")
		}
	})
}

// BenchmarkBatch draws each batch from all of a lab's signers, with the smallest tables and then with Tables.
func BenchmarkBatch(b *testing.B) {
	for _, signers := range []int{30, 500, 1300, 2500, 5000} {
		var all []sample
		var verifiers []*Verifier
		for i := range 20000 {
			key, message := NewPrivateKey([32]byte{byte(i % signers), byte(i % signers >> 8)}), messageOf(i)
			all = append(all, sample{message: message, signature: key.Sign(message)})
			if i < signers {
				verifiers = append(verifiers, NewVerifier(key.Public()))
			}
		}
		for _, budget := range []int{0, TablesBudget} {
			NewTables(verifiers, budget).Give(verifiers)
			eachPath(func(path string) {
				for _, size := range []int{1, 8, 200} {
					b.Run(fmt.Sprintf("%s/signers=%d/MiB=%d/batch=%d", path, signers, budget>>20, size), func(b *testing.B) {
						timeBatches(b, verifiers, all, size)
					})
				}
			})
		}
	}
}

func timeBatches(b *testing.B, verifiers []*Verifier, all []sample, size int) {
	var batch Batch
	check := func(from, size int) {
		for n := from; n < from+size; n++ {
			i := n * 1237 % len(all)
			batch.Add(verifiers[i%len(verifiers)], all[i].message, all[i].signature)
		}
		if slices.Contains(batch.Verify(), false) {
			b.Fatal("an honest signature is refused")
		}
	}
	check(0, len(all))
	for from := 0; b.Loop(); from += size {
		check(from, size)
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*size), "µs/signature")
}

func BenchmarkFirstSignatureOfAKey(b *testing.B) {
	s := honest(1)
	eachPath(func(path string) {
		b.Run(path, func(b *testing.B) {
			var batch Batch
			for b.Loop() {
				for range 64 {
					batch.Add(NewVerifier(s.key), s.message, s.signature)
				}
				batch.Verify()
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*64), "µs/key")
		})
	})
}
