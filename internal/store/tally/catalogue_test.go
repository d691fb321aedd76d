package tally

import (
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
)

func FuzzFoldingEqualsTheLibrarys(f *testing.F) {
	f.Add("@AZ[`az{ Pkg:Lib/ÜBERLAUF.C \x7f\x00 ΣΊΣΥΦΟΣ ς")
	f.Fuzz(func(t *testing.T, text string) {
		if got, want := string(AppendFolded(nil, []byte(text))), strings.ToLower(strings.ToUpper(text)); utf8.ValidString(text) && got != want {
			t.Fatalf("%q is folded to %q, not %q", text, got, want)
		}
	})
}

func TestALongTextIsHashedAsIfFoldedWhole(t *testing.T) {
	for shift := range 16 {
		text := strings.Repeat("A", shift) + strings.Repeat("ÜⱯ𐐀Ⱥ", 200)
		if foldedHash(text) != xxhash.Sum64(AppendFolded(nil, []byte(text))) {
			t.Errorf("the hashes differ after %d plain letters", shift)
		}
	}
}
