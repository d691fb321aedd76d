package retention

import (
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/manifest"
)

// datingLab is nodes that share a monotonic clock, under a policy that keeps an hour.
type datingLab struct {
	t      *testing.T
	now    time.Duration
	policy identity.Policy
}

type datingNode struct {
	*Dates
	lab   *datingLab
	slow  time.Duration
	alone bool
	// partial says that some node is absent.
	partial bool
	disk    manifest.Dates
	writes  int
}

func newDatingLab(t *testing.T) (l *datingLab, a, b *datingNode) {
	l = &datingLab{t: t, now: 1000 * time.Hour, policy: identity.Policy{Issued: 1, Retention: identity.Retention{Claims: 1, AtLeast: time.Hour}}}
	a, b = &datingNode{lab: l}, &datingNode{lab: l}
	a.restart()
	b.restart()
	return l, a, b
}

func (n *datingNode) restart() {
	n.Dates = NewDates(n.disk, func() time.Duration { return n.lab.now }, func() identity.Policy { return n.lab.policy }, func(d manifest.Dates) error {
		n.disk, n.writes = d, n.writes+1
		return nil
	})
}

func (n *datingNode) clock() time.Time { return time.UnixMicro(0).Add(n.lab.now - n.slow) }

func (n *datingNode) date() uint64 {
	date := uint64(n.clock().UnixMicro())
	n.Note("node", date, n.clock)
	return date
}

func (n *datingNode) run(d time.Duration) {
	n.lab.now += d
	clock := n.clock().UnixMicro()
	if n.Live(&Facts{Clock: uint64(clock), Ready: true, Minority: n.alone, Policies: []identity.Policy{n.lab.policy}}, manifest.Lived{Sure: clock}, func() bool { return !n.partial }) {
		n.Save()
	}
}

func (n *datingNode) wantSpared(when string, date uint64, want bool) {
	n.lab.t.Helper()
	horizon := uint64((n.lab.now - time.Hour).Microseconds())
	if got := slices.ContainsFunc(n.Young(horizon), func(s manifest.Spell) bool { return s.From <= date && date <= s.To }); got != want {
		n.lab.t.Errorf("%s, the claim is spared: %t", when, got)
	}
}

func TestAClaimAgesByTheClockThatDatedIt(t *testing.T) {
	_, a, peer := newDatingLab(t)
	a.slow, a.alone = 48*time.Hour, true
	first := a.date()
	a.run(20 * time.Minute)
	last := a.date()
	a.slow, a.alone = 0, false
	a.restart()
	a.run(time.Minute)
	a.wantSpared("after a crash, with the clock put right", first, true)
	peer.run(0)
	peer.Hear(a.Tell())
	peer.run(40 * time.Minute)
	peer.restart()
	peer.run(0)
	peer.wantSpared("on a peer, after its hour", first, false)
	peer.wantSpared("on a peer, within its hour", last, true)
	a.restart() // from what it saved 40 minutes ago
	peer.Hear(a.Tell())
	a.Hear(peer.Tell())
	a.run(21 * time.Minute)
	if peer.run(0); a.disk.Spells != nil || peer.disk.Spells != nil {
		t.Errorf("after the hour they still keep %+v and %+v", a.disk, peer.disk)
	}
}

func TestARightClockSparesNothingAndCostsNoWrite(t *testing.T) {
	_, a, _ := newDatingLab(t)
	a.alone = true
	date := a.date()
	a.run(59 * time.Minute)
	a.date()
	a.run(2 * time.Minute)
	a.wantSpared("while it is cut off", date, false)
	a.alone = false
	a.run(time.Second)
	a.writes = 0
	for range 100 {
		a.date()
		a.run(time.Minute)
	}
	if told := a.Tell(); a.writes > 0 || a.disk.Spells != nil || told.Spells != nil || told.Peak != 0 {
		t.Errorf("it wrote %d times, keeps %+v and tells %+v", a.writes, a.disk, told)
	}
}

func TestDatesAreKeptWhileAnyNodeHasLivedToALaterTime(t *testing.T) {
	l, a, b := newDatingLab(t)
	a.run(0)
	a.slow, b.slow = 48*time.Hour, 48*time.Hour // the earlier of two clocks is the lab's
	a.run(time.Second)
	b.run(0)
	date := b.date()
	b.Hear(a.Tell())
	a.Hear(b.Tell())
	b.run(time.Second)
	for _, n := range []*datingNode{a, b} {
		n.run(time.Second)
		n.restart()
		n.slow = 0
		n.run(time.Second)
		n.wantSpared("once the clock is right", date, true)
	}
	a.slow, l.policy.Issued, l.policy.Now = 48*time.Hour, 2, true
	a.run(time.Second)
	if a.Hear(manifest.Dates{Peak: 1 << 60, Policy: 1}); a.Tell().Peak != 0 {
		t.Error("the authority's word for the clocks leaves them in doubt")
	}
}

func TestACutSparesWhatASlowClockHasJustDated(t *testing.T) {
	l := newLoneStore(t)
	l.ingest(0)
	for node, slow := range map[string]time.Duration{"node": 48 * time.Hour, "another": 72 * time.Hour} {
		l.Dates().Note(node, l.ingest(slow)[0].ID.Clock(), func() time.Time { return time.Now().Add(-slow) })
	}
	l.restart()
	l.do(l.propose(), Mark, Drop, Settle)
	if got := l.store.Stats().Claims; got != 2 || l.kept != 0 {
		t.Errorf("it keeps %d claims, and %d old ones count towards a total", got, l.kept)
	}
	later := l.Dates().Tell()
	for i := range later.Spells {
		later.Spells[i].Clock += uint64((2 * time.Hour).Microseconds())
	}
	l.Dates().Hear(later)
	cut := l.propose()
	if cut == l.Cut() {
		t.Fatal("no round follows once the claim is old")
	}
	if l.do(cut, Mark, Drop, Settle); l.store.Stats().Claims != 1 {
		t.Error("that round leaves it")
	}
}

func TestASlowClockLeavesWordOfHowFarTheLabHadDropped(t *testing.T) {
	l := newLoneStore(t)
	l.ingest(0)
	cut := l.propose()
	l.do(cut, Mark, Drop, Settle, Retreat)
	if l.restart(); l.Horizon() != 0 || l.Abandoned() != cut.Horizon {
		t.Errorf("the horizon is %d, and it remembers %d of %d", l.Horizon(), l.Abandoned(), cut.Horizon)
	}
}

func TestAMajorityThatHasJustStartedVouchesForNoClock(t *testing.T) {
	_, a, _ := newDatingLab(t)
	a.slow, a.partial = 48*time.Hour, true
	a.run(time.Minute)
	date := a.date()
	a.run(time.Minute)
	a.slow = 0
	a.restart()
	a.run(time.Second)
	a.wantSpared("after a restart with the right time", date, true)
}

func TestAPeerThatKeptRunningVouchesForARightClock(t *testing.T) {
	for _, slow := range []time.Duration{0, 48 * time.Hour} {
		l, a, peer := newDatingLab(t)
		peer.run(0)
		a.slow, a.alone = slow, true
		date := a.date()
		a.run(0)
		a.Hear(peer.Tell())
		a.run(time.Second)
		l.now += 2 * time.Hour
		a.restart()
		a.run(0)
		a.wantSpared("after a long time down", date, slow > 0)
	}
}
