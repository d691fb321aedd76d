// Package bookmarks lets a backup tell a claim that has expired from one that the lab has lost. No horizon can, since a policy keeps
// many claims from before it.
//
// A run of a backup ends by placing a bookmark on its node. Bookmarks travel as claims do: a node takes a peer's only once it
// holds all that the peer did, saves them behind a flush, and loses them if its disk loses anything. So if a node has a run's
// bookmark, a claim of that run which it lacks has expired.
package bookmarks

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tallowreach.example/echomem/internal/manifest"
	"tallowreach.example/echomem/internal/mesh/links"
)

const (
	// A node keeps the latest bookmark of each of the mostHeld newest series, and tells the mostTold newest. On a link that
	// is under newFor old it tells them all, since the peer may have refilled.
	mostHeld, mostTold, newFor = 64, 8, 30 * time.Second
)

// IsAhead reports whether a peer's word is dated so far ahead that it is left for later. It would outlast all others.
func IsAhead(at uint64, now time.Time) bool { return at > clockOf(now.Add(time.Hour)) }

// Config is what a Table is made from.
type Config = links.Saved[manifest.Bookmark]

// Table is one node's bookmarks.
type Table struct {
	links    *links.Table
	now      func() time.Time
	announce func()
	saver    *links.Saver[manifest.Bookmark]

	// held has the newest first. It is shared, and so is replaced and never changed.
	held []manifest.Bookmark
	// toldSince has the time of the first heartbeat with over mostTold on each link.
	toldSince map[*links.Link]time.Duration
	series    uint64
	// own is the last that was placed here, when the log had head. It is shared once a peer has told it.
	own    manifest.Bookmark
	head   uint64
	shared bool
}

// New returns a Table that dates its own by the lab's time, and calls announce when its heartbeats would say something new.
func New(t *links.Table, c Config, now func() time.Time, announce func()) *Table {
	return &Table{links: t, now: now, announce: announce, saver: links.NewSaver(t, c), held: c.Held, toldSince: map[*links.Link]time.Duration{}}
}

// Held returns all that this node has.
func (t *Table) Held() []manifest.Bookmark { return t.held }

// Tell returns those for a heartbeat.
func (t *Table) Tell(l *links.Link) []manifest.Bookmark {
	if len(t.held) <= mostTold {
		return t.held
	}
	if _, known := t.toldSince[l]; !known {
		maps.DeleteFunc(t.toldSince, func(l *links.Link, _ time.Duration) bool { return l.Closed() })
		t.toldSince[l] = t.links.Now()
	}
	if t.links.Now() < t.toldSince[l]+newFor {
		return t.held
	}
	return t.newest()
}

func (t *Table) newest() []manifest.Bookmark { return t.held[:min(len(t.held), mostTold)] }

// Place returns a bookmark for all that this node holds. It is of this process's own series, unless one is given.
func (t *Table) Place(series uint64) manifest.Bookmark {
	if t.series == 0 {
		t.series = t.links.Rand.Uint64() | 1
	}
	series, head := cmp.Or(series, t.series), t.links.Store.Head()
	if series != t.own.Series || head != t.head || clockOf(t.now().Add(-links.SaveGap)) >= t.own.At {
		t.own = manifest.Bookmark{Series: series, At: max(t.own.At+1, clockOf(t.now()))}
		t.head, t.shared = head, false
		t.saver.Hurry()
		t.take(t.own)
	}
	return t.own
}

// Kept reports whether this node's disk has the last bookmark that was placed here, and whether a peer has it.
func (t *Table) Kept() (saved, shared bool) { return has(t.saver.Held, t.own), t.shared }

// Synced takes those that a peer has told, once this node holds all that the peer then did.
func (t *Table) Synced(told []manifest.Bookmark) {
	for _, b := range told[:min(len(told), mostHeld)] {
		if !has(t.held, b) && !IsAhead(b.At, t.now()) {
			t.take(b)
		}
	}
	t.shared = t.shared || has(told, t.own)
}

func (t *Table) take(b manifest.Bookmark) {
	held := append(slices.DeleteFunc(slices.Clone(t.held), func(other manifest.Bookmark) bool { return other.Series == b.Series }), b)
	slices.SortStableFunc(held, func(a, b manifest.Bookmark) int { return cmp.Compare(b.At, a.At) })
	if t.held = held[:min(len(held), mostHeld)]; has(t.newest(), b) {
		t.announce()
	}
}

// Advance starts a save, if one is due.
func (t *Table) Advance() { t.saver.Advance(t.held) }

func has(some []manifest.Bookmark, b manifest.Bookmark) bool {
	return slices.ContainsFunc(some, func(other manifest.Bookmark) bool { return other.Series == b.Series && other.At >= b.At })
}

func clockOf(at time.Time) uint64 { return uint64(max(0, at.UnixMicro())) }
