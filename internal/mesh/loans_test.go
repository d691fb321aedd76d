package mesh

import (
	"errors"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/store"
)

func TestANodeIsNoSecondCopyUntilItsLogIsMended(t *testing.T) {
	t.Parallel()
	l := newLab(t, 2)
	origin, keeper := l.nodes[0], l.nodes[1]
	keeper.hasPeers = func() bool { return true }
	l.start(l.nodes...)
	ids := origin.derive(origin.publish(1, 10)[0], "the first")
	l.agree(2, l.nodes...)
	keeper.spoil("log", "the first")
	if _, _, err := keeper.store.AnyBlocks(ids, 1); !errors.Is(err, store.ErrMending) {
		t.Fatalf("a read gave %v", err)
	} else if origin.confirm(time.Second, ids)[0] {
		t.Fatal("a claim that it cannot read counts as a copy")
	}
	keeper.store.BorrowFrom(keeper.mesh)
	l.eventually("a second copy", func() bool { return origin.confirm(time.Second, ids)[0] })
	if n := keeper.store.Mended(); n != 1 {
		t.Fatalf("it has mended %d claims", n)
	}
}

func TestAPullThatMeetsDamageIsCompleteOnlyOnceThatIsMended(t *testing.T) {
	t.Parallel()
	l := newLab(t, 3)
	sound, damaged, wiped := l.nodes[0], l.nodes[1], l.nodes[2]
	damaged.hasPeers = func() bool { return true }
	l.start(l.nodes...)
	sound.derive(sound.publish(1, 10)[0], "the first", "the second")
	l.agree(3, l.nodes...)
	sound.stop()
	wiped.stop()
	damaged.spoil("log", "the first")
	damaged.store.BorrowFrom(damaged.mesh)
	wiped.start(false)
	l.eventually("the damage found", damaged.store.Mending)
	if wiped.mesh.Status().Ready {
		t.Fatal("the wiped node is ready without a claim")
	}
	sound.restart(false)
	l.agree(3, l.nodes...)
	l.eventually("the damage mended", func() bool { return damaged.store.Mended() == 1 })
}

// A node that is mending says that it is leaving, as a drained one does, so that no copy rests on it.
func TestADrainWaitsForANodeThatIsMending(t *testing.T) {
	t.Parallel()
	l := newLab(t, 3)
	leaver, mending := l.nodes[0], l.nodes[1]
	mending.hasPeers = func() bool { return true }
	l.start(l.nodes...)
	ids := leaver.derive(leaver.publish(1, 10)[0], "the first")
	l.agree(2, l.nodes...)
	mending.spoil("log", "the first")
	if _, _, err := mending.store.AnyBlocks(ids, 1); !errors.Is(err, store.ErrMending) {
		t.Fatalf("a read gave %v", err)
	} else if holders, err := leaver.drainWithin(2 * time.Second); err == nil {
		t.Fatalf("it settled for %v", holders)
	}
	mending.store.BorrowFrom(mending.mesh)
	if holders, err := leaver.drainWithin(time.Minute); len(holders) != 2 {
		t.Fatalf("after the mending it drained to %v: %v", holders, err)
	}
}
