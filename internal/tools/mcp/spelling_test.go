package mcp

import (
	"fmt"
	"testing"
	"unicode"
)

func TestEveryControlCharacterButALineBreakAndATabIsSpeltOut(t *testing.T) {
	for r := range rune(0x100) {
		want := string(r)
		if unicode.IsControl(r) && r != '\n' && r != '\t' {
			want = fmt.Sprintf(`\u%04x`, r)
		} else if r > unicode.MaxASCII {
			continue
		}
		if got := speltOut(`\r` + string(r) + "b"); got != `\r`+want+"b" {
			t.Errorf("%U is shown in %q", r, got)
		}
	}
}
