package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// becomeOwner makes a process of root's into one of the user whose node is in dir, or
// root's files would stop that user's next start. It returns the path by which to reach
// the folder from then on, since the user may not be allowed through its parents.
func becomeOwner(dir string) (string, error) {
	if os.Geteuid() != 0 {
		return dir, nil
	}
	// The store shows who has run the node so far.
	info, err := os.Stat(filepath.Join(dir, DataDir))
	if errors.Is(err, fs.ErrNotExist) {
		info, err = os.Stat(dir)
	}
	if err != nil {
		return "", err
	}
	owner := info.Sys().(*syscall.Stat_t)
	if owner.Uid == 0 {
		return dir, nil
	}
	err = errors.Join(os.Chdir(dir), syscall.Setgroups(nil), syscall.Setgid(int(owner.Gid)), syscall.Setuid(int(owner.Uid)))
	if err != nil {
		return "", fmt.Errorf("%s belongs to user %d, so run this as that user: %w", dir, owner.Uid, err)
	}
	return ".", nil
}
