package node_test

import (
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tallowreach.example/echomem/internal/node"
)

// The recorded node is made to have last saved its state at its first claim, which then expired.
func TestVerifyPassesAStoreWhoseSavedPositionHasExpired(t *testing.T) {
	eachRecording(t, "collected", func(r release) {
		for _, dir := range []string{r.nodeDir(), filepath.Join(r.nodeDir(), node.DataDir)} {
			path := filepath.Join(dir, "mesh.state")
			content, err := os.ReadFile(path)
			r.must(err)
			line, _, _ := strings.Cut(string(content), "\n")
			line = regexp.MustCompile(`"position":\d+,"stamp":\d+`).ReplaceAllString(line, `"position":1,"stamp":1234`)
			r.must(os.WriteFile(path, fmt.Appendf(nil, "%s\n%08x\n", line, crc32.ChecksumIEEE([]byte(line))), 0o600))
		}
		r.verify(16)
	})
}
