package identity_test

import (
	"fmt"
	"strings"
	"testing"

	"tallowreach.example/echomem/internal/identity/identitytest"
)

func TestATokenIsFoundAtAnyOffset(t *testing.T) {
	lab := identitytest.NewLab(t)
	token := lab.AddAgent("ada", "here").Token
	keyring := lab.Keyring(lab.Registry(), "here")
	for _, filler := range []string{" ", "A", "AB2 ", "é"} {
		for n := range 60 {
			before := strings.Repeat(filler, n)
			if !keyring.HoldsToken(before+token) || !keyring.HoldsToken(before+token+before) || keyring.HoldsToken(before+" "+token[1:]) {
				t.Errorf("it is wrong after %q", before)
			}
		}
	}
}

func TestAKeyFileIsFoundAmongHashesWithoutTryingEach(t *testing.T) {
	lab := identitytest.NewLab(t)
	keyring := lab.Keyring(lab.Registry(), "here")
	var hashes strings.Builder
	for i := range 1000 {
		fmt.Fprintf(&hashes, "h1:%042dA=\n", i)
	}
	if tried := testing.AllocsPerRun(1, func() { keyring.HoldsKey(hashes.String()) }); tried > 100 || !keyring.HoldsKey(hashes.String()+string(lab.Authority.File())) {
		t.Errorf("it misses the key, or allocates %v times", tried)
	}
}
