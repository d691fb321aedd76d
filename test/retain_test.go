//go:build linux

package test

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/lab"
	"tallowreach.example/echomem/test/lengthy"
)

// retainLittle starts a load on a lab that keeps its last five seconds, and waits for the first collection.
// Most splits and outages are then longer than anything is kept, and than the grace.
func retainLittle(t *testing.T, l *lab.Lab) *recorded {
	return retainWith(t, l, func(*history.Policy) {})
}

func retainWith(t *testing.T, l *lab.Lab, adjust func(*history.Policy)) *recorded {
	run := record(t, l)
	run.retain(adjust)
	return run
}

func (r *recorded) retain(adjust func(*history.Policy)) {
	policy := history.Policy{Claims: int(5 * r.Rate), AtLeast: 2 * time.Second, Step: time.Second, Grace: 2 * time.Second, KeepCount: 2}
	adjust(&policy)
	r.lab.Retain(policy, 0)
	eventually(r.t, "a horizon", func() bool { return r.lab.Status(0).Horizon > history.Now().Add(-time.Minute).String() })
}

// checkExpiry is check for a lab that collects. A wiped node must then fill, and verify all that it holds.
func (r *recorded) checkExpiry(outcomes ...string) {
	r.t.Helper()
	if report := r.check(append(outcomes, "read 410", "publish 410", "equal count beside expired claims")...); report.Expired == 0 {
		r.t.Error("nothing expired")
	}
	r.lab.Wipe(0)
	r.lab.Start(r.lab.All()...)
	r.lab.AwaitAgreed(r.lab.All()...)
	r.lab.Stop(0)
	r.lab.Verify(0)
	for _, node := range r.lab.All() {
		if line := regexp.MustCompile(".*a peer misbehaved.*").FindString(logOf(r.t, r.lab, node)); line != "" {
			r.t.Errorf("node %d shunned an honest peer: %s", node, line)
		}
	}
}

// onBothFeeds runs a test on the product, whose feeds pass over a claim that comes back, and on a build that shows it.
// Only the first can pass over too much, and only in the second does the checker see a return that nothing needs.
func onBothFeeds(t *testing.T, test func(t *testing.T, binary func(testing.TB) string)) {
	for name, binary := range map[string]func(testing.TB) string{"as it is": lab.Binary, "with every return shown": lab.SkewableBinary} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, binary)
		})
	}
}

func TestExpiryThroughCrashes(t *testing.T) {
	t.Parallel()
	onBothFeeds(t, func(t *testing.T, binary func(testing.TB) string) {
		l := lab.Up(t, lab.Plan{Nodes: sized(5, 12), Binary: binary(t)})
		run := retainLittle(t, l)
		l.Inflict(*seed, *rounds, lab.Crashes)
		run.checkExpiry("publish unknown", "level")
	})
}

func TestExpiryThroughSplits(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	onBothFeeds(t, func(t *testing.T, binary func(testing.TB) string) {
		lab.Isolate(t, func() {
			l := lab.Up(t, lab.Plan{Nodes: sized(6, 12), Binary: binary(t)})
			run := retainLittle(t, l)
			l.Inflict(*seed, *rounds, lab.Splits)
			run.checkExpiry("publish local", "publish pending")
		})
	})
}

// With no finding pinned, most claims go, and so do findings that a watch has reported.
func TestExpiryWithNothingPinned(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.Up(t, lab.Plan{Nodes: sized(6, 12), Binary: lab.SkewableBinary(t)})
		run := retainWith(t, l, func(p *history.Policy) { p.KeepCount = 0 })
		l.Inflict(*seed, *rounds, lab.Splits)
		run.checkExpiry("publish local", "publish pending")
	})
}

// What only the drained node held is older than the others' horizon by then, and they must still take what the policy keeps.
func TestExpiryThroughDrains(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.Up(t, lab.Plan{Nodes: sized(4, 12), Binary: lab.SkewableBinary(t)})
		run := retainLittle(t, l)
		l.Inflict(*seed, 2**rounds, lab.Drains)
		run.checkExpiry("publish local", "drained")
	})
}

func TestExpiryThroughPowerCuts(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	lab.Isolate(t, func() {
		l := upOnRealDisks(t, lab.Plan{Nodes: 3, Binary: lab.SkewableBinary(t)})
		run := retainLittle(t, l)
		l.Inflict(*seed, 2**rounds, slices.Concat(lab.PowerCuts, lab.MidCollection))
		run.checkExpiry("publish unknown")
	})
}

// It is age that keeps claims here, and the clocks stay wrong to the end.
func TestExpiryWithSkewedClocks(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.Up(t, lab.Plan{Nodes: 5, Binary: lab.SkewableBinary(t)})
		run := retainWith(t, l, func(p *history.Policy) { p.Claims, p.AtLeast = 10, 5*time.Second })
		l.Skew(0, 30*365*24*time.Hour)
		l.Skew(1, -time.Hour)
		l.Slew(2, time.Second)
		l.Slew(3, -2*time.Second)
		awaitSkew(t, l, 1, -time.Hour)
		l.Inflict(*seed, *rounds, slices.Concat(lab.Crashes[:3], lab.Splits[:2]))
		time.Sleep(5 * time.Second)
		run.checkExpiry()
	})
}

// Here the outages are mostly shorter than the grace, so that the horizon waits for the nodes that are away.
func TestExpiryWithinTheGrace(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	lab.Isolate(t, func() {
		l := upOnRealDisks(t, lab.Plan{Nodes: sized(5, 12), Binary: lab.SkewableBinary(t)})
		run := retainWith(t, l, func(p *history.Policy) { p.Grace = 8 * time.Second })
		l.Inflict(*seed, *rounds, slices.Concat(lab.Splits[:3], lab.Slowdowns))
		run.checkExpiry("slow")
	})
}

// A power cut soon after a disk is put back leaves such empty files. The rebuild then finds dropped claims whose parents have gone.
func TestExpiryThroughDamagedLogs(t *testing.T) {
	if !*long {
		t.Skip("needs -long")
	}
	onBothFeeds(t, damageLogs)
}

func damageLogs(t *testing.T, binary func(testing.TB) string) {
	l := lab.Up(t, lab.Plan{Nodes: 4, Binary: binary(t)})
	run := retainLittle(t, l)
	for node := range 3 {
		time.Sleep(12 * time.Second)
		l.Kill(node)
		l.Copy(node)()
		files, err := filepath.Glob(filepath.Join(l.DataDir(node), "log", "*.log"))
		must(t, errors.Join(err, os.Truncate(files[1], 0), os.Truncate(filepath.Join(l.DataDir(node), "log", "dropped"), 0)))
		l.Start(node)
		l.AwaitReady(node)
		l.Drain(node)
		l.Drain(3)
		l.Stop(node, 3) // both are staying, and must take the next round's drains
		l.Undrain(node, 3)
		l.Start(node, 3)
		l.AwaitReady(node, 3)
	}
	run.checkExpiry()
}

func TestExpiryThroughAllFaults(t *testing.T) {
	if !*long {
		t.Skip("needs -long")
	}
	lab.Isolate(t, func() {
		l := upOnRealDisks(t, lab.Plan{Nodes: 16, Binary: lab.SkewableBinary(t), RenewPolicy: true})
		run := retainLittle(t, l)
		faults := slices.Concat(lab.Crashes, lab.Splits, lab.Drains, lab.Skews, lab.Slowdowns, lab.PowerCuts, lab.MidCollection)
		l.Inflict(*seed, *rounds, faults)
		run.withdrawTwoAgents()
		l.Inflict(*seed+1, *rounds, faults)
		run.checkExpiry("publish local", "publish pending", "publish 403")
	})
}
