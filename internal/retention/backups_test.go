package retention

import (
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/manifest"
)

// beginRun returns one that reads from this node.
func (n *loneNode) beginRun(folder uint64) manifest.BackupRun {
	run := manifest.BackupRun{Folder: folder, At: n.facts.Clock, SealedAt: n.SealedAt()}
	n.facts.BackupRuns = append(n.facts.BackupRuns, run)
	return run
}

func (n *loneNode) save(run manifest.BackupRun) {
	run.Saved = true
	n.facts.BackupRuns = append(slices.DeleteFunc(n.facts.BackupRuns, run.Covers), run)
}

func (n *loneNode) wantMove(t *testing.T, when string, within time.Duration, want bool) {
	t.Helper()
	was := n.Told().Cut
	if n.run(within); (n.Told().Cut != was) != want {
		t.Fatalf("%s, the cut went from %+v to %+v", when, was, n.Told().Cut)
	}
}

// backedUpNode returns one whose next cut waits for the folders.
func backedUpNode(folders ...uint64) *loneNode {
	n := newLoneNode(3, Cut{})
	n.run(2 * testGrace)
	for _, folder := range folders {
		n.save(n.beginRun(folder))
	}
	n.run(3 * time.Second)
	return n
}

func TestADropWaitsUntilEachFolderHasSavedARunFromAfterItsSeal(t *testing.T) {
	n := backedUpNode(1, 2)
	n.wantMove(t, "with no run", 5*testGrace, false)
	if !n.HeldByBackup(&n.facts) {
		t.Error("it does not warn")
	}
	n.save(n.beginRun(1))
	n.wantMove(t, "with one folder's", testGrace, false)
	late := n.beginRun(2)
	late.SealedAt = 0
	n.save(late)
	n.wantMove(t, "with a later one through a node that had no seal", testGrace, false)
	run := n.beginRun(2)
	n.wantMove(t, "before it is saved", testGrace, false)
	sealed := n.Told().Next
	n.save(run)
	if n.run(testGrace); n.Told().Cut != sealed {
		t.Errorf("the runs had %+v, and the cut is %+v", sealed, n.Told().Cut)
	}
}

func TestARunFromBeforeAllHaveMarkedEndsNoWait(t *testing.T) {
	n := newLoneNode(3, Cut{})
	n.run(2 * testGrace)
	n.facts.AllMarked = func(time.Duration) bool { return false }
	n.run(3 * time.Second)
	n.save(n.beginRun(1))
	n.facts.AllMarked = func(time.Duration) bool { return true }
	n.wantMove(t, "with a run from before the last mark", 2*testGrace, false)
	n.save(n.beginRun(1))
	n.wantMove(t, "with a later one", time.Second, true)
}

func TestOldClaimsThatComeDuringARunWaitForTheNext(t *testing.T) {
	for stale, moves := range map[error]bool{errMissedClaims: false, ErrStale: true} {
		n := backedUpNode(1)
		run := n.beginRun(1)
		n.task = Task{Verb: Tend, Cut: n.Told().Next}
		n.Done(n.facts.Now, Cut{}, stale)
		n.save(run)
		n.wantMove(t, stale.Error(), testGrace, moves)
		n.save(n.beginRun(1))
		n.wantMove(t, "after the next run", time.Second, true)
	}
}

func TestAClockThatStepsBackMakesNoOldRunPassForNew(t *testing.T) {
	n := backedUpNode(1)
	run := n.beginRun(1)
	run.SealedAt += 100 * second
	n.save(run)
	n.wantMove(t, "with that run", 300*time.Millisecond, true)
	n.wantMove(t, "with no other", testGrace, false)
}

func TestTheWaitForAFolderEndsAtLeastAfterItsLastRunOrOnTheAuthoritysWord(t *testing.T) {
	n := backedUpNode(1)
	n.wantMove(t, "within at-least", time.Hour-time.Minute, false)
	wantAge(t, "after it", n.run(2*time.Minute), time.Hour, time.Hour+5*time.Second)

	n = backedUpNode(1)
	n.sign(func(p *identity.Policy) { p.Now = true })
	n.wantMove(t, "with Now", Fresh, true)
	n.run(testGrace)
	n.wantMove(t, "once that has passed", testGrace, false)
}

func TestRestartsInTurnDoNotProlongTheWaitForABackup(t *testing.T) {
	nodes := []*loneNode{backedUpNode(1), backedUpNode(1)}
	run, was := nodes[0].beginRun(1), nodes[0].Told().Cut
	for i := range 6 {
		n, peer := nodes[i%2], nodes[1-i%2]
		n.restart()
		n.Hear(&n.facts, Told{Next: peer.Told().Next})
		n.SyncedSeal(peer.Told().Next, peer.SealedAt())
		n.run(testGrace / 2)
		peer.run(testGrace / 2)
	}
	if nodes[0].Told().Cut != was {
		t.Fatal("it did not wait")
	}
	nodes[0].save(run)
	nodes[0].wantMove(t, "once the run is saved", time.Second, true)
}

func TestALoneNodeThatIsBackedUpAndKeepsCrashingStillDrops(t *testing.T) {
	n := backedUpNode(1)
	for range 10 {
		n.restart()
		n.run(testGrace / 4)
		n.save(n.beginRun(1))
		n.run(testGrace / 4)
	}
	wantAge(t, "after ten restarts", n.run(0), time.Hour, time.Hour+testGrace)
}
