package mesh

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/manifest"
	"tallowreach.example/echomem/internal/mesh/copies"
	"tallowreach.example/echomem/internal/store"
)

func TestClaimsReachEveryNode(t *testing.T) {
	t.Parallel()
	l := newLab(t, 11)
	l.start(l.nodes...)
	for _, n := range l.nodes {
		n.publish(1, 10)
		n.publish(20, 500)
	}
	l.nodes[10].publish(100, 64<<10) // several frames
	l.agree(11*21+100, l.nodes...)
	for _, n := range l.nodes {
		l.eventually("connected to all", func() bool { return n.mesh.Status().Connected == 11 })
		if s := n.mesh.Status(); s.Roster != 11 || s.BytesSent == 0 || s.BytesReceived == 0 || s.SyncedAt.IsZero() {
			t.Errorf("status: %+v", s)
		}
	}
}

func TestOneNodeNeedsNobody(t *testing.T) {
	t.Parallel()
	l := newLab(t, 1)
	l.start(l.nodes...)
	l.nodes[0].publish(3, 10)
	if l.nodes[0].mesh.ConfirmRecords(context.Background()) != copies.Safe {
		t.Error("records are not confirmed")
	}
}

func TestOneOfTwoIsNeitherReadyNorConfirmed(t *testing.T) {
	t.Parallel()
	l := newLab(t, 2)
	n := l.nodes[1]
	n.start(false)
	ids := n.add(1, 10)
	if n.confirm(500*time.Millisecond, ids)[0] || n.mesh.Status().Ready {
		t.Fatalf("alone, yet confirmed or ready: %+v", n.mesh.Status())
	}
	l.start(l.nodes[0])
	if !n.confirm(30*time.Second, ids)[0] {
		t.Error("a retry was not confirmed")
	}
}

func TestAWipedNodeIsReadyOnlyOnceItHoldsEverything(t *testing.T) {
	t.Parallel()
	l := newLab(t, 3)
	l.keepPlain = func() bool { return true } // or a slow run packs the claims, until their ids are a third of what is received
	l.start(l.nodes...)
	l.nodes[2].publish(6000, 500)
	l.agree(6000, l.nodes...)
	for _, n := range l.nodes[:2] {
		n.stop()
		l.start(n)
		if held := n.store.Stats().Claims; held != 6000 {
			t.Fatalf("ready with %d claims", held)
		}
		if s, stored := n.mesh.Status(), n.store.Stats().LogBytes; s.BytesReceived > uint64(stored)*3/2 {
			t.Errorf("received %d bytes for %d", s.BytesReceived, stored)
		}
	}
}

func TestRecordsGoBeforeTheClaimsThatNeedThem(t *testing.T) {
	t.Parallel()
	l := newLab(t, 4)
	l.start(l.nodes...)
	n := l.nodes[3]
	n.agent = l.AddAgent("late", n.key.Name())
	_, err := n.registry.Add(n.agent.Record())
	l.must(err)
	n.publish(1, 10)
	l.agree(1, l.nodes...)
	for _, n := range l.nodes {
		if refused := n.store.Stats().Refused; refused > 0 {
			t.Errorf("%s refused %d blocks", n.key.Name(), refused)
		}
	}
}

func TestANewcomerJoinsAndARevokedNodeIsCutOff(t *testing.T) {
	t.Parallel()
	l := newLab(t, 3)
	l.start(l.nodes...)
	l.nodes[0].publish(5, 10)
	newcomer := l.enrol("newcomer")
	l.start(newcomer)
	newcomer.publish(1, 10)
	l.agree(6, append(l.nodes, newcomer)...)

	_, err := l.nodes[1].registry.Add(l.RevokeNode("newcomer"))
	l.must(err)
	if l.nodes[1].mesh.ConfirmRecords(t.Context()) != copies.Safe {
		t.Fatal("no peer has the revocation")
	}
	for _, n := range l.nodes {
		l.eventually("rid of the newcomer", func() bool { s := n.mesh.Status(); return s.Roster == 3 && s.Connected == 3 })
	}
	l.nodes[0].publish(1, 10)
	l.agree(7, l.nodes...)
	if ids := newcomer.add(1, 10); newcomer.confirm(time.Second, ids)[0] {
		t.Error("a revoked node got a second copy")
	}
	l.agree(7, l.nodes...)
	if held := newcomer.store.Stats().Claims; held != 7 {
		t.Errorf("a revoked node holds %d claims: its own and 6 were expected", held)
	}
}

func TestAClaimPublishedBeforeItsParentSpreadsOnRelease(t *testing.T) {
	t.Parallel()
	l := newLab(t, 3)
	l.start(l.nodes...)
	a, b := l.nodes[1], l.nodes[2]
	parent, parentID := l.seal(l.observation(a.agent, 10), a.agent)
	relay, _ := l.seal(claim.Claim{Kind: claim.Relay, Lab: l.id, Enrolment: b.agent.Enrolment(), Parents: []claim.ID{parentID}}, b.agent)
	_, err := b.store.Ingest([]claim.Block{relay}, store.IngestOptions{})
	l.must(err)
	_, err = a.store.Ingest([]claim.Block{parent}, store.IngestOptions{})
	l.must(err)
	a.confirm(time.Second, []claim.ID{parentID})
	l.agree(2, l.nodes...)
}

// What a node makes of its own disk shows in its reason, while its one peer is away.
func TestADiskIsJudgedAtEachStart(t *testing.T) {
	for name, c := range map[string]struct {
		change  func(n *node, earlier string) error
		trusted bool
	}{
		"untouched": {func(*node, string) error { return nil }, true},
		"wiped":     {func(n *node, _ string) error { return os.RemoveAll(n.dataDir()) }, false},
		"put back": {func(n *node, earlier string) error {
			return errors.Join(os.RemoveAll(n.dataDir()), os.Rename(earlier, n.dataDir()))
		}, false},
		"only the log put back": {func(n *node, earlier string) error {
			err := os.Rename(filepath.Join(n.dataDir(), manifest.Name), filepath.Join(earlier, manifest.Name))
			return errors.Join(err, os.RemoveAll(n.dataDir()), os.Rename(earlier, n.dataDir()))
		}, false},
		"from the first release": {func(n *node, _ string) error {
			return errors.Join(os.Remove(filepath.Join(n.dataDir(), manifest.Name)), os.Remove(filepath.Join(n.dir, manifest.Name)))
		}, true},
		"a damaged file": {func(n *node, _ string) error {
			err := os.WriteFile(filepath.Join(n.dataDir(), manifest.Name), []byte("noise"), 0o600)
			if report, _ := store.Verify(t.Context(), n.storeOptions(), nil); err == nil && len(report.Problems) == 0 {
				err = errors.New("verify finds no damage")
			}
			return err
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newLab(t, 2)
			l.start(l.nodes...)
			n, earlier := l.nodes[0], filepath.Join(t.TempDir(), "data")
			n.publish(5, 10)
			n.stop()
			l.must(os.CopyFS(earlier, os.DirFS(n.dataDir())))
			n.restart(false)
			n.publish(5, 10)
			n.stop()
			l.nodes[1].stop()
			l.must(c.change(n, earlier))
			n.restart(false)
			if s := n.mesh.Status(); s.Ready || strings.Contains(s.Reason, "empty or older") == c.trusted {
				t.Errorf("its status is %+v", s)
			}
		})
	}
}

func TestASuspendedMachineIsNotReadyBeforeAnyTimerRuns(t *testing.T) {
	t.Parallel()
	l := newLab(t, 2)
	l.start(l.nodes...)
	l.nodes[1].stop()
	m := l.nodes[0].mesh
	m.mu.Lock()
	m.clock.ahead.Add(-int64(time.Minute)) // so the wall clock has since run a minute ahead
	m.mu.Unlock()
	if s := m.Status(); s.Ready || s.Connected != 1 {
		t.Errorf("its status is %+v", s)
	}
}

// BenchmarkCatchUp times an empty node from its start until it is ready. Its peer shares the process and its cores.
func BenchmarkCatchUp(b *testing.B) {
	const claims = 200_000
	l := newLab(b, 2)
	l.nodes[0].start(true)
	l.nodes[0].add(claims, 550)
	for b.Loop() {
		l.start(l.nodes[1])
		b.StopTimer()
		l.nodes[1].stop()
		b.StartTimer()
	}
	b.ReportMetric(float64(claims*b.N)/b.Elapsed().Seconds(), "claims/s")
}

// In an upgrade every node announces its release, and those may come faster than a disk takes one change after another.
func TestClaimsDoNotWaitForAReleaseToBeSaved(t *testing.T) {
	t.Parallel()
	l := newLab(t, 3)
	l.start(l.nodes...)
	slow, thaw := l.nodes[1], make(chan struct{})
	slow.registry.OnChange(func() { <-thaw })
	func() {
		defer close(thaw)
		for i, n := range []*node{l.nodes[0], l.nodes[2]} {
			self, _ := n.registry.View().Node(n.key.Name())
			announcement, err := n.key.Address(self.Address, self.Host)
			l.must(err)
			_, err = n.registry.Add(announcement)
			l.must(err)
			n.publish(10, 10)
			l.agree(10*(i+1), l.nodes...)
		}
	}()
	l.eventually("told of both releases", func() bool {
		digest := slow.registry.View().Digest()
		return digest == l.nodes[0].registry.View().Digest() && digest == l.nodes[2].registry.View().Digest()
	})
}
