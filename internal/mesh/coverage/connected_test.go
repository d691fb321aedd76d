package coverage_test

import (
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity/identitytest"
	"tallowreach.example/echomem/internal/mesh/coverage"
	"tallowreach.example/echomem/internal/mesh/roster"
)

// refilled is node a of five, which has started with an empty disk and been admitted.
type refilled struct {
	*coverage.Table
	lab    *identitytest.Lab
	self   claim.EnrolmentID
	roster *roster.Roster
	now    time.Duration
}

func newRefilled(t *testing.T) *refilled {
	n := &refilled{lab: identitytest.NewLab(t), now: time.Hour}
	n.self = n.lab.AddNode("a", "a:7401").Enrolment()
	for _, name := range []string{"b", "c", "d", "e"} {
		n.lab.AddNode(name, name+":7401")
	}
	n.roster = roster.New(n.lab.Registry().View(), n.self)
	n.Table = coverage.New(n.now, n.roster, false)
	n.Admit()
	return n
}

// syncWith lets all earlier watermarks lapse, and returns the verdict once the node holds the logs of some others.
func (n *refilled) syncWith(names ...string) *coverage.Verdict {
	n.now += time.Minute
	ages := make([]byte, n.roster.Len())
	for _, name := range names {
		peer, _ := n.roster.View.Node(name)
		ages[n.roster.RankOf(peer)] = coverage.Age(n.now, n.now)
	}
	n.Merge(n.now, n.now, ages, nil, nil, nil, n.roster.OrderOf(n.roster.Keys), true, nil)
	n.Settle()
	return n.Judge(n.now)
}

func (n *refilled) retire(name string) {
	n.lab.Retire(name)
	n.now, n.roster = n.now+time.Second, roster.New(n.lab.Registry().View(), n.self)
	n.Follow(n.now, n.roster)
}

// The node that has left may have handed its copy to any other.
func TestARetirementEndsNoDebt(t *testing.T) {
	n := newRefilled(t)
	n.syncWith("b", "c", "d")
	n.retire("e")
	if v := n.syncWith("b", "c"); v.Connected != 2 || n.Owed() != "d" {
		t.Errorf("%d are connected, and it awaits %q", v.Connected, n.Owed())
	}
	if v := n.syncWith("b", "c", "d"); v.Connected != 4 || n.Owed() != "" {
		t.Errorf("having met all, %d are connected, and it awaits %q", v.Connected, n.Owed())
	}
}

func TestAfterARetirementOnlyASyncWithAllMakesConnectedWhole(t *testing.T) {
	n := newRefilled(t)
	n.syncWith("b", "c", "d", "e")
	n.retire("e")
	for rank := range n.roster.Len() {
		n.Cover(rank, n.now)
	}
	if v := n.Judge(n.now); v.Connected != 3 || v.Reached != 4 {
		t.Errorf("on receipts alone: %+v", v)
	}
	if v := n.syncWith("b", "c", "d"); v.Connected != 4 {
		t.Errorf("after a sync: %+v", v)
	}
}

func TestARefillingNodeDoesNotCountItselfBesideOthers(t *testing.T) {
	n := newRefilled(t)
	n.Distrust(n.now)
	if v := n.syncWith("b", "c"); v.Ready || v.Connected != 2 || v.Reached != 3 {
		t.Errorf("in sync with two: %+v", v)
	}
}

// Node e is rebuilding its index, and b may have had the only other copy of one of its claims.
func TestNoNodeStandsInForAKeptDiskWhileAnotherOwes(t *testing.T) {
	n := newRefilled(t)
	n.syncWith("b", "c", "d", "e")
	b, _ := n.roster.View.Node("b")
	e, _ := n.roster.View.Node("e")
	ages, onlyB := make([]byte, n.roster.Len()), n.roster.NewSet()
	onlyB.Add(n.roster.RankOf(b))
	for _, c := range []struct {
		name          string
		mayOwe, owing roster.Set
		admits        bool
	}{{"sound", nil, nil, true}, {"refilled", nil, onlyB, false}, {"rebooted", onlyB, nil, false}} {
		n.now += time.Minute
		for rank := range ages {
			if rank != n.roster.RankOf(e) {
				ages[rank] = coverage.Age(n.now, n.now)
			}
		}
		n.Merge(n.now, n.now, ages, c.mayOwe, c.owing, nil, n.roster.OrderOf(n.roster.Keys), true, nil)
		admits := func(keptDisk bool) bool {
			return n.WouldAdmit(n.now, n.now-time.Second, n.roster.RankOf(e), false, keptDisk)
		}
		if admits(true) != c.admits || !admits(false) {
			t.Errorf("beside a %s node it stands in for a kept disk: %t, and for an empty one: %t", c.name, admits(true), admits(false))
		}
	}
}

// The two that it has not met may have the only other copies of the guest's claims.
func TestNoNodeStandsInForAnEphemeralKeptDiskUntilItHasMetAll(t *testing.T) {
	n := newRefilled(t)
	n.syncWith("b", "c", "d", "e")
	admits := func(keptDisk bool) bool {
		return n.WouldAdmit(n.now, n.now-time.Second, n.roster.Len(), true, keptDisk)
	}
	if n.syncWith("b", "c"); admits(true) || !admits(false) {
		t.Errorf("having met two, it stands in for a kept disk: %t, and for an empty one: %t", admits(true), admits(false))
	}
	if n.syncWith("b", "c", "d", "e"); !admits(true) {
		t.Error("having met all, it does not stand in")
	}
}
