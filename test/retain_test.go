//go:build linux

package test

import (
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/lab"
)

// retainLittle starts a load on a lab that keeps its last five seconds, and waits for the first collection.
// Most splits and outages are then longer than anything is kept.
func retainLittle(t *testing.T, l *lab.Lab) *recorded { return retainPinning(t, l, 2) }

func retainPinning(t *testing.T, l *lab.Lab, keepCount int) *recorded {
	run := record(t, l)
	l.Retain(history.Policy{Claims: int(5 * run.Rate), AtLeast: 2 * time.Second, Step: time.Second, KeepCount: keepCount}, 0)
	eventually(t, "a horizon", func() bool { return l.Status(0).Horizon > history.Now().Add(-time.Minute).String() })
	return run
}

// checkExpiry is check for a lab that collects. A wiped node must then fill, and verify all that it holds.
func (r *recorded) checkExpiry(outcomes ...string) {
	r.t.Helper()
	if report := r.check(append(outcomes, "read 410", "publish 410")...); report.Expired == 0 {
		r.t.Error("nothing expired")
	}
	r.lab.Wipe(0)
	r.lab.Start(r.lab.All()...)
	r.lab.AwaitAgreed(r.lab.All()...)
	r.lab.Stop(0)
	r.lab.Verify(0)
}

func TestExpiryThroughCrashes(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: sized(5, 12)})
	run := retainLittle(t, l)
	l.Inflict(*seed, *rounds, lab.Crashes)
	run.checkExpiry("publish unknown", "level")
}

func TestExpiryThroughSplits(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.Up(t, lab.Plan{Nodes: sized(6, 12)})
		run := retainLittle(t, l)
		l.Inflict(*seed, *rounds, lab.Splits)
		run.checkExpiry("publish local", "publish pending")
	})
}

// With no finding pinned, most claims go, and so do findings that a watch has reported.
func TestExpiryWithNothingPinned(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.Up(t, lab.Plan{Nodes: sized(6, 12)})
		run := retainPinning(t, l, 0)
		l.Inflict(*seed, *rounds, lab.Splits)
		run.checkExpiry("publish local", "publish pending")
	})
}

// What only the drained node held is older than the others' horizon by then, and they must still take what the policy keeps.
func TestExpiryThroughDrains(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.Up(t, lab.Plan{Nodes: sized(4, 12)})
		run := retainLittle(t, l)
		l.Inflict(*seed, 2**rounds, lab.Drains)
		run.checkExpiry("publish local", "drained")
	})
}

func TestExpiryThroughPowerCuts(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := upOnRealDisks(t, lab.Plan{Nodes: 3})
		run := retainLittle(t, l)
		l.Inflict(*seed, 2**rounds, slices.Concat(lab.PowerCuts, lab.MidCollection))
		run.checkExpiry("publish unknown")
	})
}

func TestExpiryWithSkewedClocks(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 5, Binary: lab.SkewableBinary(t)})
	run := retainLittle(t, l)
	l.Skew(0, 30*365*24*time.Hour)
	l.Skew(1, -time.Hour)
	l.Inflict(*seed, *rounds, lab.Crashes[:3])
	time.Sleep(5 * time.Second)
	l.Skew(1, 0) // a node keeps by the earlier of its own clock and the lab's, so it could not agree
	run.checkExpiry("publish 422")
}

func TestExpiryThroughAllFaults(t *testing.T) {
	if !*long {
		t.Skip("needs -long")
	}
	lab.Isolate(t, func() {
		l := upOnRealDisks(t, lab.Plan{Nodes: 16})
		run := retainLittle(t, l)
		faults := slices.Concat(lab.Crashes, lab.Splits, lab.PowerCuts, lab.MidCollection)
		l.Inflict(*seed, *rounds, faults)
		run.withdrawTwoAgents()
		l.Inflict(*seed+1, *rounds, faults)
		run.checkExpiry("publish local", "publish pending", "publish 403")
	})
}
