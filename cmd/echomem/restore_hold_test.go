package main

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/tools/backup"
)

// holdsReads reports whether the node is ready, and yet refuses a read.
func (b *backedUp) holdsReads() bool {
	for b.status().State != client.Ready {
		time.Sleep(10 * time.Millisecond)
	}
	_, err := b.node.With(client.RetryFor(0)).Findings(b.Context(), client.FindingQuery{})
	return client.TypeOf(err) == client.ProblemCatchingUp
}

func TestAStoppedRestoreHoldsReadsUntilItIsRunAgain(t *testing.T) {
	b := newBackedUp(t)
	b.observe(10, year(2020))
	b.add()
	b.observe(1, year(2021))
	b.add()
	b.loseAllUnawares()
	ctx, stop := context.WithCancel(t.Context())
	b.atFirst("/v1/restore/frames", stop)
	if r, err := b.sound().Restore(ctx, b.node, backup.RestoreOptions{Latest: true, Progress: noProgress}); err == nil || !r.Held {
		t.Fatalf("it restored %+v: %v", r, err)
	}
	b.restartAfter(func() {})
	if !b.holdsReads() {
		t.Fatal("a restart has ended the hold")
	}
	_, err := b.sound().Forget(t.Context(), time.Now())
	must(t, err)
	if r := b.restore(b.sound(), true); r.Held || b.holdsReads() {
		t.Errorf("reads still wait, and it restored %+v", r)
	}
}

func TestARestoreOfTheLatestSnapshotEndsNoHoldOfTheWholeFolder(t *testing.T) {
	b := newBackedUp(t)
	b.observe(10, year(2020))
	b.add()
	b.expireAllBut(1)
	b.add()
	copied := b.copyOfFolder()
	b.stopARestore()
	if r := b.restore(b.sound(), true); !r.Whole || !r.Held || !b.holdsReads() {
		t.Errorf("reads are answered, and it restored %+v", r)
	}
	for _, folder := range []*backup.Folder{copied, b.sound()} {
		_, err := folder.Forget(t.Context(), time.Now())
		must(t, err)
	}
	if r := b.restore(copied, false); !r.Held || !b.holdsReads() {
		t.Errorf("after a forget in a copy reads are answered, and it restored %+v", r)
	}
	if r := b.restore(b.sound(), false); r.Held || b.holdsReads() || r.Accepted < 10 {
		t.Errorf("after a forget it restored %+v", r)
	}
	b.wantForgotten(1)
}

func (b *backedUp) copyOfFolder() *backup.Folder {
	dir := filepath.Join(b.TempDir(), "copy")
	must(b.T, os.CopyFS(dir, os.DirFS(b.dir)))
	return backup.NewFolder(dir, func(file string, cause error) { b.Error(file, cause) })
}

func (b *backedUp) wantForgotten(snapshots int) {
	b.Helper()
	if gone, err := b.sound().Forget(b.Context(), time.Now()); err != nil || gone.Snapshots != snapshots {
		b.Errorf("it forgot %+v: %v", gone, err)
	}
}

// stopARestore does that once it has placed its hold, and before any claim has reached the node.
func (b *backedUp) stopARestore() {
	ctx, stop := context.WithCancel(b.Context())
	b.atFirst("/v1/restore/frames", func() {
		stop()
		panic(http.ErrAbortHandler)
	})
	if _, err := b.sound().Restore(ctx, b.node, backup.RestoreOptions{Progress: noProgress}); err == nil {
		b.Fatal("the restore was not stopped")
	}
}

func TestAnOlderCopyOfAFolderEndsNoHold(t *testing.T) {
	b := newBackedUp(t)
	b.observe(1, year(2020))
	b.add()
	older := b.copyOfFolder()
	b.observe(10, year(2021))
	b.add()
	b.loseAllUnawares()
	b.stopARestore()
	if r := b.restore(older, false); !r.Held || !b.holdsReads() {
		t.Errorf("reads are answered, and it restored %+v", r)
	}
	b.wantForgotten(0)
	_, err := b.node.ReleaseReads(t.Context(), "")
	must(t, err)
	b.add()
	b.wantForgotten(1) // the second is the last that lacked nothing
}

func TestTheLatestSnapshotEndsTheHoldOfAFolderThatHasNoOther(t *testing.T) {
	b := newBackedUp(t)
	b.observe(10, year(2020))
	b.add()
	b.loseAllUnawares()
	b.stopARestore()
	if r := b.restore(b.sound(), true); r.Held || b.holdsReads() {
		t.Errorf("reads still wait, and it restored %+v", r)
	}
}

func TestARestoreThatCannotEndAnEarlierTrysHoldFails(t *testing.T) {
	b := newBackedUp(t)
	b.observe(10, year(2020))
	b.add()
	_, err := b.node.HoldReads(t.Context(), "an earlier try", 0, 0)
	must(t, err)
	if _, err := b.sound().Restore(t.Context(), b.node.With(client.Operator("")), backup.RestoreOptions{Progress: noProgress}); client.TypeOf(err) != client.ProblemNotOperator {
		t.Errorf("an agent's restore gave %v", err)
	}
}
