package store

import (
	"path/filepath"
	"sync/atomic"

	"tallowreach.example/echomem/internal/disk"
)

const upgradingFile = "upgrading"

// An upgrade replaces another release's index. It is sound until it meets damage, and over once the caller has replaced the
// positions that it had saved. Its errors are passed over: without its file, the next start only doubts a sound store.
//
// Invariant: upgradingFile exists while a sound upgrade is not over, and goes before the new index passes any damage.
type upgrade struct {
	fs    disk.FS
	dir   string
	sound atomic.Bool
}

// resumeUpgrade returns the one that an earlier start left, which is not sound if there is none.
func resumeUpgrade(o *Options) *upgrade {
	u := &upgrade{fs: o.FS, dir: o.Dir}
	_, err := disk.ReadFile(u.fs, u.path())
	u.sound.Store(err == nil)
	return u
}

func (u *upgrade) path() string { return filepath.Join(u.dir, upgradingFile) }

func (u *upgrade) begin() {
	u.sound.Store(true)
	_ = disk.WriteAtomic(u.fs, u.path(), nil)
}

func (u *upgrade) end() {
	if u.sound.Swap(false) && u.fs.Remove(u.path()) == nil {
		_ = u.fs.SyncDir(u.dir)
	}
}
