package main

import (
	"context"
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
	ctx, stop := context.WithCancel(t.Context())
	b.atFirst("/v1/restore/frames", stop)
	if _, err := b.sound().Restore(ctx, b.node, backup.RestoreOptions{Progress: noProgress}); err == nil {
		t.Fatal("the first restore was not stopped")
	}
	if r := b.restore(b.sound(), true); !r.Whole || !r.Held || !b.holdsReads() {
		t.Errorf("reads are answered, and it restored %+v", r)
	}
	_, err := b.sound().Forget(t.Context(), time.Now())
	must(t, err)
	if r := b.restore(b.sound(), false); !r.Held || !b.holdsReads() {
		t.Errorf("after a forget reads are answered, and it restored %+v", r)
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
