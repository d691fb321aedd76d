//go:build linux

package test

import (
	"net/http"
	"testing"
	"time"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

const year = 365 * 24 * time.Hour

// signAYearAhead has some nodes' clocks a year fast for a while, and their agents publishing if they can.
func signAYearAhead(t *testing.T, l *lab.Lab, d time.Duration, nodes ...int) {
	for _, node := range nodes {
		l.Skew(node, year)
	}
	for began := time.Now(); time.Since(began) < d; time.Sleep(100 * time.Millisecond) {
		for _, node := range nodes {
			agentOf(t, l, node, 1).try(http.MethodPost, "/v1/claims", observation(history.Now().String()), nil)
		}
	}
	for _, node := range nodes {
		l.Skew(node, 0)
	}
}

// wantNothingLost wants every node to hold an agent's claims, and to take a new one.
func wantNothingLost(t *testing.T, l *lab.Lab, a agent, ids []string) {
	awaitWhole(l)
	for node := range l.Nodes {
		wantHeld(agentOf(t, l, node, 0), a.name, ids)
		agentOf(t, l, node, 0).publish(observation("afterwards"))
	}
}

func TestAClockThatIsAYearFastForSecondsLosesNothing(t *testing.T) {
	t.Parallel()
	const fastFor = 12 * time.Second
	t.Run("a lone node", func(t *testing.T) {
		t.Parallel()
		l := lab.Up(t, lab.Plan{Nodes: 1, Binary: lab.SkewableBinary(t)})
		a := agentOf(t, l, 0, 0)
		young := a.observeMany("young", 500)
		administer(l, "retain", "--claims", "10")
		signAYearAhead(t, l, fastFor, 0)
		wantNothingLost(t, l, a, young)
	})
	t.Run("a lone node that has dropped claims before", func(t *testing.T) {
		t.Parallel()
		l := lab.Up(t, lab.Plan{Nodes: 1, Binary: lab.SkewableBinary(t)})
		a := agentOf(t, l, 0, 0)
		old, young := a.observeAgo(48*time.Hour, 500), a.observeMany("young", 500)
		retain(l, 10*time.Second, "--claims", "10")
		awaitExpired(t, l, old[0], 0)
		signAYearAhead(t, l, 6*time.Second, 0)
		wantNothingLost(t, l, a, young)
	})
	t.Run("most nodes, on one host", func(t *testing.T) {
		t.Parallel()
		l := lab.Up(t, lab.Plan{Nodes: 7, Hosts: 3, Binary: lab.SkewableBinary(t)})
		for _, node := range []int{4, 5} { // which leaves three nodes on the first host, and one on each of the others
			l.Drain(node)
			l.Stop(node)
			l.Undrain(node)
		}
		a := agentOf(t, l, 1, 0)
		young := a.observeMany("young", 500)
		retain(l, time.Second, "--claims", "10")
		signAYearAhead(t, l, fastFor, 0, 3, 6)
		l.Start(4, 5)
		wantNothingLost(t, l, a, young)
	})
	t.Run("a full node that is cut off", func(t *testing.T) {
		t.Parallel()
		lab.Isolate(t, func() {
			l := lab.New(t, lab.Plan{Nodes: 3, Binary: lab.SkewableBinary(t)})
			fill, free := l.SmallDisk(2, 32<<20)
			l.Start(l.All()...)
			l.AwaitReady(l.All()...)
			administer(l, "retain", "--claims", "10")
			awaitWhole(l)
			l.Split(2)
			a := agentOf(t, l, 2, 0)
			young := a.batchAs(httpapi.Local, observations("only here", 500)...)
			fill()
			eventually(t, "a full disk", func() bool {
				return a.try(http.MethodPost, "/v1/claims/batch", object{"claims": observations(history.Now().String(), 1000)}, nil).Code == http.StatusInsufficientStorage
			})
			signAYearAhead(t, l, fastFor, 2)
			free()
			eventually(t, "room", func() bool { return get[object](a, "/v1/status")["disk_full"] == false })
			l.Heal()
			wantNothingLost(t, l, a, young)
		})
	})
}

func TestAWitnessWhoseClockIsDaysSlowCounts(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 3, Binary: lab.SkewableBinary(t)})
	a := agentOf(t, l, 0, 0)
	old := a.observeAgo(3*time.Hour, 100)
	a.observeMany("young", 20)
	retain(l, time.Second, "--claims", "10", "--at-least", "1h")
	awaitExpired(t, l, old[0], l.All()...)
	l.Stop(2)
	l.Skew(2, -48*time.Hour)
	l.Start(2)
	awaitWhole(l)
	seen := agentOf(t, l, 2, 0).publish(observation("seen twice"))
	a.publish(observation("seen twice"))
	awaitWhole(l)
	for node := range l.Nodes {
		same(t, "the count", agentOf(t, l, node, 0).finding(seen.Finding).Count, 2)
	}
}
