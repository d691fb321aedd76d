package disk_test

import (
	"os"
	"path/filepath"
	"testing"

	"tallowreach.example/echomem/internal/disk"
)

func TestASealHasItsRecordedSizeOnlyIfItWasNeverBroken(t *testing.T) {
	path := filepath.Join(t.TempDir(), "lock")
	overwrite := func() {
		if err := os.WriteFile(path, []byte("1\n"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	overwrite()
	recorded := disk.Seal(path, 0)
	if recorded == 0 {
		t.Skip("this file system keeps no seal")
	}
	for range 3 {
		if again := disk.Seal(path, recorded); again != recorded {
			t.Fatalf("a whole seal of %d became %d", recorded, again)
		}
		overwrite()
		var sealed int64
		for range 2 { // the first start dies before it saves anything
			if sealed = disk.Seal(path, recorded); sealed == 0 || sealed == recorded || sealed != disk.Room(path) {
				t.Fatalf("a broken seal of %d became %d, and takes %d", recorded, sealed, disk.Room(path))
			}
		}
		recorded = sealed
	}
}
