package mesh

import (
	"context"
	"slices"
	"testing"

	"tallowreach.example/echomem/internal/manifest"
)

func (n *node) hasBookmark(b manifest.Bookmark) bool { return slices.Contains(n.mesh.Bookmarks(), b) }

func TestABookmarkOutlastsEveryDiskAndComesOnlyWithItsClaims(t *testing.T) {
	t.Parallel()
	l := newLab(t, 3)
	l.start(l.nodes...)
	l.nodes[0].add(2000, 10)
	placed := l.nodes[0].mesh.PlaceBookmark(t.Context(), 0)
	for series := range uint64(10) { // more than each heartbeat has
		l.nodes[0].mesh.PlaceBookmark(t.Context(), 1+series)
	}
	for _, n := range l.nodes {
		n.stop()
		n.start(false)
		l.eventually("handed on", func() bool { return n.hasBookmark(placed) })
		if held := n.store.Stats().Claims; held != 2000 {
			t.Fatalf("it has the bookmark, with %d claims", held)
		}
		l.eventually("ready", func() bool { return n.mesh.Status().Ready })
	}
}

func TestANodeThatWasAwayGetsNoBookmarkOfWhatItMissed(t *testing.T) {
	t.Parallel()
	l := newLab(t, 3)
	l.start(l.nodes...)
	home, other, away := l.nodes[0], l.nodes[1], l.nodes[2]
	earlier := home.mesh.PlaceBookmark(t.Context(), 0)
	l.eventually("saved", func() bool { return len(away.store.Manifest().Record().Bookmarks) > 0 })
	away.stop()
	home.publish(1, 10)
	placed := home.mesh.PlaceBookmark(t.Context(), 0)
	home.stop()
	other.stop()
	away.restart(true)
	other.start(true)
	l.eventually("refilled", func() bool { return other.hasBookmark(earlier) })
	if away.hasBookmark(placed) || other.hasBookmark(placed) {
		t.Fatal("a node has the bookmark without its claim")
	}
	home.restart(false)
	l.eventually("brought back", func() bool { return away.hasBookmark(placed) })
}

func TestANodeAnswersOnlyBeforeARestoreOrWithAllOfIt(t *testing.T) {
	t.Parallel()
	l := newLab(t, 5)
	l.start(l.nodes...)
	home, late := l.nodes[3], l.nodes[4]
	late.stop()
	home.mesh.PlaceHold(t.Context(), "a backup", manifest.Clocks{})
	wantNoPart := func(nodes ...*node) (held bool) {
		for _, n := range nodes {
			status := n.mesh.Status()
			if claims := n.store.Stats().Claims; status.Ready && !status.Held && (claims != 3000 || len(status.Restored) == 0) {
				t.Fatalf("%s answers with %d claims, and knows of %v", n.key.Name(), claims, status.Restored)
			}
			held = held || status.Held
		}
		return held
	}
	l.eventually("held", func() bool {
		return !slices.ContainsFunc(l.nodes[:4], func(n *node) bool { return !n.mesh.Status().Held })
	})
	home.add(100, 10)
	late.restart(false)
	l.eventually("ready", func() bool { return wantNoPart(l.nodes...) && late.mesh.Status().Ready })
	home.add(2900, 10)
	ended, end := context.WithCancel(t.Context())
	end()
	home.mesh.EndHold(ended, "a backup")
	l.eventually("released", func() bool { return !wantNoPart(l.nodes...) })
}

func TestEveryNodeSavesEachFoldersLastRunAndItsLastSavedOne(t *testing.T) {
	t.Parallel()
	l := newLab(t, 3)
	l.start(l.nodes...)
	home := l.nodes[0]
	wantSaved := func(want ...manifest.BackupRun) {
		for _, n := range l.nodes {
			l.eventually("saved", func() bool { return slices.Equal(n.store.Manifest().Record().BackupRuns, want) })
		}
	}
	first, killed := manifest.BackupRun{Folder: 1, At: 5, SealedAt: 3}, manifest.BackupRun{Folder: 1, At: 6, SealedAt: 4}
	home.mesh.ServeBackup(t.Context(), first)
	wantSaved(first)
	first.Saved = true
	home.mesh.ServeBackup(t.Context(), first)
	wantSaved(first)
	home.mesh.ServeBackup(t.Context(), killed)
	wantSaved(killed, first)
	last := manifest.BackupRun{Folder: 1, At: 7, SealedAt: 4, Saved: true}
	home.mesh.ServeBackup(t.Context(), last)
	wantSaved(last)
}

func TestTheEndOfARestoreOutlastsAReleaseThatKeepsNoHolds(t *testing.T) {
	t.Parallel()
	l := newLab(t, 2)
	l.start(l.nodes...)
	home, away := l.nodes[0], l.nodes[1]
	home.mesh.PlaceHold(t.Context(), "a backup", manifest.Clocks{})
	l.eventually("saved", func() bool { return len(away.store.Manifest().Record().Holds) > 0 })
	away.stop()
	home.mesh.EndHold(t.Context(), "a backup")
	l.must(home.store.Remember(func(r *manifest.Record) { r.Holds = nil }))
	home.stop()
	home.restart(false)
	away.restart(false)
	l.eventually("released", func() bool { return !away.mesh.Status().Held && !home.mesh.Status().Held })
}

func TestARunReplacesOneThatAFastClockHadDated(t *testing.T) {
	t.Parallel()
	l := newLab(t, 2)
	l.start(l.nodes...)
	home, peer := l.nodes[0], l.nodes[1]
	ahead, run := manifest.BackupRun{Folder: 1, At: 1 << 60, Saved: true}, manifest.BackupRun{Folder: 1, At: 5, Saved: true}
	l.must(peer.store.Remember(func(r *manifest.Record) { r.BackupRuns = []manifest.BackupRun{ahead} }))
	peer.stop()
	peer.restart(false)
	home.mesh.ServeBackup(t.Context(), run)
	l.eventually("replaced", func() bool { return slices.Equal(peer.store.Manifest().Record().BackupRuns, []manifest.BackupRun{run}) })
}
