package disk

import (
	"io/fs"

	"golang.org/x/sys/unix"
)

// Sync uses fdatasync, which covers the length but spares the journal commit
// for a changed timestamp. Other systems keep os.File's Sync.
func (f *osFile) Sync() error {
	conn, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var syncErr error = unix.EINTR
	err = conn.Control(func(fd uintptr) {
		for syncErr == unix.EINTR {
			syncErr = unix.Fdatasync(int(fd))
		}
	})
	if syncErr != nil && err == nil {
		return &fs.PathError{Op: "fdatasync", Path: f.Name(), Err: syncErr}
	}
	return err
}
