//go:build unix

package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"tallowreach.example/echomem/client"
)

func TestAPipedAttachmentIsTheSameForEveryLog(t *testing.T) {
	for size, fits := range map[int]bool{25: true, 7000: true, client.MaxArtifact + 1: false} {
		from, to, err := os.Pipe()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = from.Close() })
		go func() {
			_, _ = to.WriteString(strings.Repeat("x", size))
			_ = to.Close()
		}()
		flags := evidenceFlags{files: []string{fmt.Sprintf("/dev/fd/%d", from.Fd())}}
		first, firstErr := flags.read()
		second, secondErr := flags.read()
		if (firstErr == nil) != fits || (secondErr == nil) != fits || !slices.Equal(first, second) {
			t.Errorf("%d bytes gave %v (%v), and then %v (%v)", size, first, firstErr, second, secondErr)
		}
	}
}
