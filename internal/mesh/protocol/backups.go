package protocol

import (
	"time"

	"tallowreach.example/echomem/internal/mesh/backupruns"
	"tallowreach.example/echomem/internal/mesh/bookmarks"
	"tallowreach.example/echomem/internal/mesh/holds"
	"tallowreach.example/echomem/internal/mesh/pools"
	"tallowreach.example/echomem/internal/retention"
)

// Bookmarks begins an input to that part.
func (m *Machine) Bookmarks(now time.Duration) *bookmarks.Table {
	m.observe(now)
	return m.bookmarks
}

// BookmarkKept reports whether the last that was placed here is on this disk, and with a peer if this node has any.
func (m *Machine) BookmarkKept() bool { return m.outlastsDisk(m.bookmarks.Kept()) }

// BackupRuns begins an input to that part.
func (m *Machine) BackupRuns(now time.Duration) *backupruns.Table {
	m.observe(now)
	return m.runs
}

// BackupRunKept is BookmarkKept for the last run that was served here.
func (m *Machine) BackupRunKept() bool { return m.outlastsDisk(m.runs.Kept()) }

func (m *Machine) outlastsDisk(saved, shared bool) bool {
	return saved && (shared || m.tree.Members().Len() <= 1)
}

func (m *Machine) labTime() time.Time {
	now, _ := m.clocks.Earliest()
	return now
}

// Pools begins an input to that part.
func (m *Machine) Pools(now time.Duration) *pools.Table {
	m.observe(now)
	return m.pools
}

// Cut is Own of package cuts.
func (m *Machine) Cut() retention.Cut { return m.cuts.Own() }

// Holds begins an input to that part.
func (m *Machine) Holds(now time.Duration) *holds.Table {
	m.observe(now)
	return m.holds
}

// HoldsSaved is holds.Saved.
func (m *Machine) HoldsSaved() bool { return m.holds.Saved() }

// HoldSpread reports whether all of this node's trees know how a named restore stands.
func (m *Machine) HoldSpread(name string) bool { return m.holds.Spread(name, m.tree.Members()) }
