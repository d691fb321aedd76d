package protocol

import (
	"time"

	"tallowreach.example/echomem/internal/mesh/bookmarks"
)

// Bookmarks begins an input to that part.
func (m *Machine) Bookmarks(now time.Duration) *bookmarks.Table {
	m.observe(now)
	return m.bookmarks
}

// BookmarkKept reports whether the last that was placed here is on this disk, and with a peer if this node has any.
func (m *Machine) BookmarkKept() bool {
	saved, shared := m.bookmarks.Kept()
	return saved && (shared || m.tree.Members().Len() <= 1)
}

func (m *Machine) labTime() time.Time {
	now, _ := m.clocks.Earliest()
	return now
}

// SetHold is holds.Set.
func (m *Machine) SetHold(now time.Duration, name string, held bool) {
	m.observe(now)
	m.holds.Set(name, held)
}

// HoldSpread reports whether all of this node's trees know how a named restore stands.
func (m *Machine) HoldSpread(name string) bool { return m.holds.Spread(name, m.tree.Members()) }
