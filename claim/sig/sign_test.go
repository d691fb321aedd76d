package sig

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"
)

func signings(seed []byte, n int) []Signing {
	rng, all := rand.NewChaCha8(sha256.Sum256(seed)), make([]Signing, n)
	for i := range all {
		var secret [32]byte
		_, _ = rng.Read(secret[:])
		_, _ = rng.Read(all[i].Message[:])
		all[i].Key, all[i].Into = NewPrivateKey(secret), new(Signature)
	}
	return all
}

func FuzzSignAllEqualsTheStandardLibrary(f *testing.F) {
	for _, n := range []uint16{0, 1, 2, 7, 8, 9, 16, 17, 25, 256, 257, 599} {
		f.Add([]byte{byte(n)}, n)
	}
	f.Fuzz(func(t *testing.T, seed []byte, n uint16) {
		eachPath(func(path string) {
			all := signings(seed, int(n%600))
			if vector && !signTogether(signings(seed, len(all))) {
				t.Errorf("the signer by %s gives up", path)
			}
			SignAll(all)
			for i, s := range all {
				secret := s.Key.Seed()
				if want := ed25519.Sign(ed25519.NewKeyFromSeed(secret[:]), s.Message[:]); *s.Into != Signature(want) {
					t.Fatalf("by %s, signature %d of %d is %x, want %x", path, i, len(all), *s.Into, want)
				}
			}
		})
	})
}

func BenchmarkSignAll(b *testing.B) {
	eachPath(func(path string) {
		for _, n := range []int{1, 2, 4, 8, 64} {
			all := signings(nil, n)
			b.Run(fmt.Sprint(path, "/", n), func(b *testing.B) {
				for b.Loop() {
					SignAll(all)
				}
				b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*n), "µs/signature")
			})
		}
	})
}
