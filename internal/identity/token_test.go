package identity_test

import (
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
