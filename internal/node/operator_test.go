package node

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAnOperatorsTokenMayBeWrapped(t *testing.T) {
	for _, text := range []string{"one two-three\n", "one two\n-three\n", "one two\r\n-three\r\n\r\n"} {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, OperatorTokenFile), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if got, err := ReadOperatorToken(dir); err != nil || got != "one two-three" {
			t.Errorf("%q gave %q, %v", text, got, err)
		}
	}
}
