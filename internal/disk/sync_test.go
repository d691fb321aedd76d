package disk_test

import (
	"os"
	"path/filepath"
	"testing"

	"tallowreach.example/echomem/internal/disk"
)

// listsOneMore names a file that has gone, as a folder does whose file is deleted just after it is listed.
type listsOneMore struct{ disk.FS }

func (f listsOneMore) List(dir string) ([]string, error) {
	names, err := f.FS.List(dir)
	return append(names, "gone"), err
}

func TestSyncAllPassesOverAFileThatIsDeletedMeanwhile(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "here"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := disk.SyncAll(listsOneMore{disk.OS}, dir); err != nil {
		t.Error(err)
	}
}
