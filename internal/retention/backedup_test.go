package retention

import (
	"testing"
	"time"

	"tallowreach.example/echomem/internal/manifest"
)

func TestARunOfABackupComesBetweenEachSealAndItsDrop(t *testing.T) {
	n := newLoneNode(3, Cut{})
	n.run(2 * testGrace)
	for range 10 {
		n.facts.BackedUpAt = n.facts.Clock
		sealed := n.Sealed(&n.facts)
		if n.run(testGrace * 3 / 4); n.Told().Cut.Horizon > sealed {
			t.Fatalf("a run ended with %d sealed, and %+v came before the next", sealed, n.Told().Cut)
		}
	}
	wantAge(t, "with backups", n.run(0), time.Hour, time.Hour+3*testGrace)
	wantAge(t, "once they stop", n.run(testGrace), time.Hour, time.Hour+5*time.Second)
}

func TestClaimsAreUnsavedUntilEachFolderInUseHasThem(t *testing.T) {
	n := newLoneNode(3, Cut{})
	n.run(time.Second)
	ago := func(d time.Duration) uint64 { return n.facts.Clock - uint64(d.Microseconds()) }
	atLeast := n.policy.AtLeast
	n.facts.BackupRuns = []manifest.BackupRun{{Folder: 4, At: ago(-1000 * time.Hour)}, {Folder: 1, At: ago(0), Head: 30}, {Folder: 2, At: ago(atLeast / 2), Head: 20}, {Folder: 3, At: ago(atLeast), Head: 10}}
	if got, want := n.unsaved(&n.facts), (Unsaved{20, ago(atLeast / 2)}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestALoneNodeThatIsBackedUpAndKeepsCrashingStillDrops(t *testing.T) {
	n := newLoneNode(3, Cut{})
	n.facts.Alone = true
	n.run(2 * testGrace)
	for range 10 {
		n.facts.BackedUpAt = n.facts.Clock
		n.restart()
		n.run(testGrace / 2)
	}
	wantAge(t, "after ten restarts", n.run(0), time.Hour, time.Hour+testGrace)
}
