// Package backupruns tells each node which folders of backups there are, and how far each has come, so that a drop can wait for them.
//
// A run tells its node when it has fixed its claims, and again once its snapshot is safe.
package backupruns

import (
	"cmp"
	"slices"
	"time"

	"tallowreach.example/echomem/internal/manifest"
	"tallowreach.example/echomem/internal/mesh/bookmarks"
	"tallowreach.example/echomem/internal/mesh/links"
)

// most is how many runs a node knows, the latest to begin. A folder has one, and a second until that is saved.
const most = 32

// Config is what a Table is made from.
type Config = links.Saved[manifest.BackupRun]

// Table is the runs that one node knows of.
type Table struct {
	now      func() time.Time
	announce func()
	saver    *links.Saver[manifest.BackupRun]
	// known has the newest first. It is shared, and so is replaced and never changed.
	known []manifest.BackupRun
	// served is the last run of this node's. It is shared once a peer has told it.
	served manifest.BackupRun
	shared bool
}

// New returns a Table that calls announce when its heartbeats would say something new.
func New(t *links.Table, kept Config, now func() time.Time, announce func()) *Table {
	return &Table{now: now, announce: announce, saver: links.NewSaver(t, kept), known: kept.Held}
}

// Known returns them all.
func (t *Table) Known() []manifest.BackupRun { return t.known }

// Serve takes a run that reads from this node.
func (t *Table) Serve(run manifest.BackupRun) {
	t.served, t.shared = run, false
	t.take(run)
	t.saver.Hurry()
}

// Kept reports whether this node's disk has the last such run, and whether a peer has it.
func (t *Table) Kept() (saved, shared bool) { return covers(t.saver.Held, t.served), t.shared }

// Hear takes those that a peer has told.
func (t *Table) Hear(told []manifest.BackupRun) {
	for _, run := range slices.Backward(told[:min(len(told), most)]) {
		if !t.isAhead(run) {
			t.take(run)
		}
	}
	t.shared = t.shared || covers(told, t.served)
}

func (t *Table) isAhead(run manifest.BackupRun) bool { return bookmarks.IsAhead(run.At, t.now()) }

func (t *Table) take(run manifest.BackupRun) {
	if slices.ContainsFunc(t.known, func(other manifest.BackupRun) bool { return other.Covers(run) && !t.isAhead(other) }) {
		return
	}
	replaces := func(other manifest.BackupRun) bool {
		if t.isAhead(other) { // by clocks that have since been put right
			other.At = 0
		}
		return run.Covers(other)
	}
	known := append(slices.DeleteFunc(slices.Clone(t.known), replaces), run)
	slices.SortStableFunc(known, func(a, b manifest.BackupRun) int { return cmp.Compare(b.At, a.At) })
	if t.known = known[:min(len(known), most)]; covers(t.known, run) {
		t.announce()
	}
}

// Advance starts a save, if one is due.
func (t *Table) Advance() { t.saver.Advance(t.known) }

func covers(some []manifest.BackupRun, run manifest.BackupRun) bool {
	return slices.ContainsFunc(some, func(other manifest.BackupRun) bool { return other.Covers(run) })
}
