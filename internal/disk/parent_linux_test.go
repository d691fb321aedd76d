package disk_test

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"tallowreach.example/echomem/internal/disk"
)

func TestAFolderIsMadeUnderAParentThatMayNotBeListed(t *testing.T) {
	parent := t.TempDir()
	if err := errors.Join(os.Chmod(filepath.Dir(parent), 0o711), os.Chmod(parent, 0o333)); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.Chmod(parent, 0o700) })
	made := make(chan error)
	go func() {
		runtime.LockOSThread() // so the thread ends with this goroutine
		const nobody = 65534
		_ = unix.Setfsuid(nobody) // root may list anything, and no other user can change this
		made <- errors.Join(disk.OS.MkdirAll(filepath.Join(parent, "mine")), disk.OS.MkdirAll(filepath.Join(parent, "mine")))
	}()
	if err := <-made; err != nil {
		t.Error(err)
	}
}
