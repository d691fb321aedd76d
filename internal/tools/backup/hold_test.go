package backup

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
)

func TestARestoreOfAFolderEndsTheHoldsFromBeforeAnyNumberOfRuns(t *testing.T) {
	var files []string
	for i := range 100 {
		files = append(files, fmt.Sprintf("%s/%010d-%x", snapshots, i+1, sha256.Sum256([]byte{byte(i)})))
	}
	for _, read := range [][]string{files[:1], files[:2], files[1:2], files[99:], files} {
		if got := readBy(nameOf(read), files); !slices.Equal(got, read) {
			t.Errorf("of a restore of %v it finds %v", read, got)
		}
		for _, file := range read {
			if got := readBy(nameOf(read), without(files, []string{file})); got != nil {
				t.Errorf("without %s it finds %v", file, got)
			}
		}
	}
}
