package pack

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"tallowreach.example/echomem/claim"
)

func TestADictionaryHoldsNothingThatOnlyTwoClaimsSaid(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	word := func() uint64 { return uint64(1+r.IntN(12)) * multiplier >> 40 }
	for name, draw := range map[string]func() []byte{
		"a random password": func() []byte { return fmt.Appendf(nil, "%012x", r.Uint64()>>16) },
		"common words in a line": func() []byte {
			return fmt.Append(nil, word(), word(), word(), word(), word(), word(), word(), word(), word(), word())
		},
	} {
		t.Run(name, func(t *testing.T) {
			const template = "the scanner found this password in the settings: "
			var secrets [][]byte
			var sample []claim.Block
			for i := range 1000 {
				secret := draw()
				secrets = append(secrets, secret)
				for range 1 + i%2 {
					sample = append(sample, claim.Block{Payload: fmt.Appendf(make([]byte, 50), template+"%[1]s, %[1]s, %[1]s", secret)})
				}
			}
			known, leaked := Train(sample).sharedIndex().known, 0
			for _, secret := range secrets {
				if bytes.Contains(known, secret) {
					leaked++
				}
			}
			if leaked > 0 {
				t.Errorf("it holds %d of %d secrets", leaked, len(secrets))
			}
			if !bytes.Contains(known, []byte(template)) {
				t.Error("it lacks what every claim said")
			}
		})
	}
}
