package node_test

import (
	"fmt"
	"hash/crc32"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tallowreach.example/echomem/internal/manifest"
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

func TestVerifyFindsThatACollectedStoreOfAReleaseHasLostRecords(t *testing.T) {
	eachRecording(t, "collected", func(r release) {
		files, err := filepath.Glob(filepath.Join(r.nodeDir(), node.DataDir, "log", "*.kept"))
		r.must(err)
		r.must(os.Remove(files[len(files)-1]))
		report, err := node.Verify(r.Context(), r.nodeDir(), slog.New(slog.DiscardHandler), nil)
		if err != nil || !slices.Contains(report.Problems, manifest.ErrLogLost.Error()) {
			r.Errorf("verify gave %+v and %v", report, err)
		}
	})
}
