//go:build linux

package test

import (
	"testing"
	"time"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

// pushHorizon publishes until the horizons of some nodes have passed a time.
func pushHorizon(t *testing.T, l *lab.Lab, past history.Time, nodes ...int) {
	a := agentOf(t, l, nodes[0], 0)
	for _, node := range nodes {
		eventually(t, "the horizon to pass", func() bool {
			a.observeMany(history.Now().String(), 10)
			return l.Status(node).Horizon > past.Add(time.Second).String()
		})
	}
}

// Both sides of a split collect, and one gets further. It must still take what the other has kept from the time apart.
func TestWhatTheOtherSideHasCollectedAndKeptIsCovered(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.Up(t, lab.Plan{Nodes: 4})
		retain(l, time.Hour, "--claims", "10", "--at-least", "0s", "--now") // or half a lab would make no cut
		l.AwaitAgreed(l.All()...)
		l.Split(2, 3)
		confirmed := agentOf(t, l, 2, 0).publish(observation("confirmed"))
		agentOf(t, l, 2, 1).publish(observation("confirmed"))
		pushHorizon(t, l, history.Now(), 2, 3)
		pushHorizon(t, l, history.Now(), 2, 3)
		pushHorizon(t, l, history.Now().Add(time.Second), 0, 1)
		l.Await("apart", func(s httpapi.Status) bool { return s.Connected == 2 }, 0)
		l.Heal()
		for deadline := time.Now().Add(lab.Patience); l.Status(0).Connected < 4; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("the other side is still not covered: %+v", l.Status(0))
			}
		}
		same(t, "the count", agentOf(t, l, 0, 0).finding(confirmed.Finding).Count, 2)
	})
}

// After a restart, one of two clocks is an hour slow. Nothing says which is right, so the horizon goes back on both nodes, and they agree.
func TestTwoNodesAgreeThoughOneClockIsSlowAfterARestart(t *testing.T) {
	t.Parallel()
	for slow, name := range []string{"its own", "its peer's"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := lab.Up(t, lab.Plan{Nodes: 2, Binary: lab.SkewableBinary(t)})
			l.Retain(history.Policy{Claims: 10, Step: time.Second, KeepCount: 2}, 0)
			pushHorizon(t, l, history.Now(), 0)
			l.Stop(0, 1)
			l.Wipe(1) // so that it has no horizon of its own
			l.Skew(slow, -time.Hour)
			l.Start(0, 1)
			l.AwaitReady(0, 1)
			l.Await("no horizon", func(s httpapi.Status) bool { return s.Horizon == "" }, 0, 1)
			id := agentOf(t, l, slow, 0).publish(observation("dated an hour ago")).ID
			awaitWhole(l)
			agentOf(t, l, 1-slow, 0).claim(id)
			l.Skew(slow, 0)
			pushHorizon(t, l, history.Now(), 0, 1)
		})
	}
}
