package disk

import (
	"fmt"
	"hash/fnv"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// Mounting names the present spell in which this kernel has had a folder's file system mounted. While it lasts, no image can
// have been put in that file system's place. It is the same in every namespace, and through every bind mount.
func Mounting(dir string) uint64 {
	// Whatever cannot be read is left out, and is so at the next start too.
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	var system unix.Statfs_t
	_ = unix.Statfs(dir, &system)
	var folder unix.Stat_t
	_ = unix.Stat(dir, &folder)
	hash := fnv.New64a()
	_, _ = fmt.Fprintln(hash, string(boot), system.Fsid, folder.Dev) // a hash takes any write
	// ext4 and XFS make a folder in sysfs as they mount a device, and sysfs numbers each new folder afresh.
	device, _ := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(folder.Dev), unix.Minor(folder.Dev)))
	for _, kind := range []string{"ext4", "xfs"} {
		var entry unix.Stat_t
		if device != "" && unix.Stat(filepath.Join("/sys/fs", kind, filepath.Base(device)), &entry) == nil {
			_, _ = fmt.Fprintln(hash, entry.Ino)
		}
	}
	return hash.Sum64()
}
