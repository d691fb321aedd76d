package retention

import (
	"testing"
	"time"

	"tallowreach.example/echomem/internal/identity"
)

const second, testGrace = 1_000_000, time.Minute

// loneNode gains a claim each second, and keeps those of the last hour.
type loneNode struct {
	*Machine
	facts Facts
	ahead time.Duration
}

func newLoneNode(hosts int, cut Cut) *loneNode {
	policy := identity.Policy{Retention: identity.Retention{Claims: 1, AtLeast: time.Hour, Step: time.Second, Grace: testGrace}, Issued: 90_000 * second}
	facts := Facts{Now: 100_000 * time.Second, Hosts: hosts, Ready: true, Policies: []identity.Policy{policy}}
	facts.AllMarked = func(time.Duration) bool { return true }
	return &loneNode{Machine: NewMachine(facts.Now, cut), facts: facts}
}

// run returns how old the horizon then is, by the true time.
func (n *loneNode) run(d time.Duration) time.Duration {
	for end := n.facts.Now + d; n.facts.Now < end; n.facts.Now += 100 * time.Millisecond {
		n.facts.Clock = uint64((n.facts.Now + n.ahead).Microseconds())
		switch task, _ := n.Advance(&n.facts); task.Verb {
		case 0:
		case Look:
			n.Done(n.facts.Now, Propose(task.Policy, task.Cut, task.Clock, 0, true, func(before uint64) uint64 { return before / second }), nil)
		default:
			n.Done(n.facts.Now, Cut{}, nil)
		}
	}
	return n.facts.Now - time.Duration(n.Told().Cut.Horizon)*time.Microsecond
}

func wantAge(t *testing.T, what string, age, least, most time.Duration) {
	t.Helper()
	if age < least || age > most {
		t.Errorf("%s, the horizon is %v old, and should be from %v to %v", what, age, least, most)
	}
}

func TestAClockThatLeapsIsBelievedOnlyAfterAGrace(t *testing.T) {
	n := newLoneNode(1, Cut{})
	wantAge(t, "at first", n.run(2*testGrace), time.Hour, time.Hour+5*time.Second)
	n.ahead = 24 * time.Hour
	wantAge(t, "within the grace", n.run(testGrace-time.Second), time.Hour, 2*time.Hour)
	n.ahead = 0
	wantAge(t, "once it is put right", n.run(5*time.Second), time.Hour, time.Hour+5*time.Second)
	n.ahead = 24 * time.Hour
	wantAge(t, "after the grace", n.run(2*testGrace), -24*time.Hour, 0)
	if n.ahead = 0; n.run(300*time.Millisecond) != n.facts.Now {
		t.Errorf("a clock that is put right leaves the cut %+v", n.Told().Cut)
	}
}

func TestAClockThatNoneCanOutvoteIsDoubtedAfterAStart(t *testing.T) {
	cut := Cut{Policy: 90_000 * second, Horizon: 80_000 * second}
	for hosts, moves := range map[int]bool{1: false, 2: false, 3: true} {
		n := newLoneNode(hosts, cut)
		if n.run(testGrace - time.Second); (n.Told().Cut != cut) != moves {
			t.Errorf("with %d hosts the cut is %+v", hosts, n.Told().Cut)
		}
	}
}

func TestAFullDiskGoesByThePolicysDateUnlessThreeHostsVote(t *testing.T) {
	for hosts, age := range map[int]time.Duration{2: time.Hour + 10_000*time.Second, 3: time.Hour} {
		n := newLoneNode(hosts, Cut{})
		n.facts.Ready, n.facts.Full = false, true
		wantAge(t, "with a full disk", n.run(time.Second), age, age+2*time.Second)
	}
}

// The node that led it lost power before the drop was durable, and so there is nobody to follow.
func TestACutThatNoNodeIsAtNeedsNoGrace(t *testing.T) {
	n := newLoneNode(3, Cut{})
	n.run(2 * testGrace)
	n.facts.AllMarked = func(time.Duration) bool { return false }
	n.run(3 * time.Second)
	was := n.Told()
	n.Hear(&n.facts, Told{Cut: was.Next, Front: was.Next, Next: was.Next})
	n.facts.AllMarked = func(time.Duration) bool { return true }
	if n.run(Fresh); n.Told().Cut != was.Cut {
		t.Error("it has dropped before pulling from the peer that is at the cut")
	}
	if n.run(2 * Fresh); n.Told().Cut == was.Cut {
		t.Error("it still waits for that peer")
	}
}

func TestACutWaitsUntilAQuarterIsDue(t *testing.T) {
	policy := identity.Policy{Retention: identity.Retention{Claims: 750, Step: time.Second}, Issued: 2}
	count := func(before uint64) uint64 { return min(before, 1000*second) / second } // the horizon may be 250
	at := func(policy, horizon, round uint64) Cut { return Cut{policy, horizon * second, round} }
	for what, c := range map[string]struct {
		last, want Cut
		unjudged   uint64
		cheap      bool
	}{
		"the first":                {last: Cut{}, want: at(2, 250, 0)},
		"a new policy's":           {last: at(1, 300, 4), want: at(2, 300, 0)},
		"under a quarter":          {last: at(2, 1, 0), want: at(2, 1, 0)},
		"a quarter with the late":  {last: at(2, 1, 3), want: at(2, 250, 0), unjudged: 1},
		"little, but cheap":        {last: at(2, 249, 0), want: at(2, 250, 0), cheap: true},
		"nothing":                  {last: at(2, 250, 1), want: at(2, 250, 1), cheap: true},
		"only what has come since": {last: at(2, 250, 1), want: at(2, 250, 2), cheap: true, unjudged: 7},
	} {
		if got := Propose(policy, c.last, 2000*second, c.unjudged, c.cheap, count); got != c.want {
			t.Errorf("%s: got %+v, want %+v", what, got, c.want)
		}
	}
}

func TestAMarkingIsSlowOnlyForAGrace(t *testing.T) {
	n := newLoneNode(3, Cut{})
	n.run(100 * time.Millisecond)
	if task, _ := n.Advance(&n.facts); task.Verb != Mark {
		t.Fatalf("the task is %+v", task)
	}
	for _, want := range []bool{false, true} {
		if n.facts.Now += testGrace * 2 / 3; n.Urgent(&n.facts) != want {
			t.Errorf("after %v, urgent is %v", n.facts.Now-n.taskAt, !want)
		}
	}
}

func TestEveryMarkingForACutInForceIsStrict(t *testing.T) {
	n := newLoneNode(3, Cut{})
	n.facts.Clock = uint64(n.facts.Now.Microseconds())
	cut := Cut{Policy: n.facts.Policies[0].Issued, Horizon: 95_000 * second}
	n.Hear(&n.facts, Told{Cut: cut, Front: cut, Next: cut})
	for range 3 {
		if task, _ := n.Advance(&n.facts); task.Verb != Mark || !task.Strict {
			t.Fatalf("got %+v, want a strict Mark", task)
		}
		n.Done(n.facts.Now, Cut{}, ErrStale)
	}
}

func TestAnEarlierMarkingBecomesStrictOnANodeThatIsNotReady(t *testing.T) {
	for _, ready := range []bool{true, false} {
		n := newLoneNode(3, Cut{})
		n.run(time.Second)
		cut := n.Told().Next
		n.facts.Ready = ready
		n.Hear(&n.facts, Told{Cut: cut, Front: cut, Next: cut})
		n.Synced(n.facts.Now, cut)
		if task, _ := n.Advance(&n.facts); task.Verb != Drop || task.Strict == ready {
			t.Errorf("with Ready %t the task is %+v", ready, task)
		}
	}
}

func TestARetreatThatFailsIsTriedAgainUntilAPolicyIsAsTight(t *testing.T) {
	n := newLoneNode(3, Cut{})
	n.run(2 * testGrace)
	cut, tight := n.Told().Cut, n.facts.Policies[0]
	n.facts.Policies = append(n.facts.Policies, identity.Policy{Issued: tight.Issued + 1, Loosened: tight.Issued + 1})
	for _, stands := range []bool{false, false, true} {
		if n.facts.Now += tendGap; stands {
			n.facts.Policies = append(n.facts.Policies, identity.Policy{Retention: tight.Retention, Issued: tight.Issued + 2, Loosened: tight.Issued + 1})
		}
		task, _ := n.Advance(&n.facts)
		if task.Verb == Forget {
			n.Done(n.facts.Now, Cut{}, nil)
			task, _ = n.Advance(&n.facts)
		}
		if task.Verb != Retreat || task.Cut != cut || n.Stands(&n.facts) != stands {
			t.Fatalf("the task is %+v and Stands %t, want a Retreat and %t", task, n.Stands(&n.facts), stands)
		}
		n.Done(n.facts.Now, Cut{}, errNotUndone)
		if task, _ := n.Advance(&n.facts); task.Verb != 0 {
			t.Fatalf("%+v follows a failure at once", task)
		}
	}
}

func TestOnlyAPolicyThatIsAsTightAndFindsTheDiskFullInsists(t *testing.T) {
	for name, c := range map[string]struct{ further, looser, restarted, full, want bool }{
		"the cut's own":      {full: true},
		"known at the start": {further: true, restarted: true, full: true},
		"with room":          {further: true},
		"looser":             {further: true, looser: true, full: true},
		"as tight":           {further: true, full: true, want: true},
	} {
		n := newLoneNode(3, Cut{Policy: 90_000 * second, Horizon: 80_000 * second})
		if !c.restarted {
			n.Hear(&n.facts, Told{})
		}
		if next := n.facts.Policies[0]; c.further {
			if next.Issued++; c.looser {
				next.Claims, next.Loosened = next.Claims+1, next.Issued
			}
			n.facts.Policies = append(n.facts.Policies, next)
		}
		n.facts.Clock, n.facts.Full = uint64(n.facts.Now.Microseconds()), c.full
		n.Hear(&n.facts, Told{})
		n.facts.Full = true
		if first, again := n.Insists(&n.facts), n.Insists(&n.facts); first != c.want || again {
			t.Errorf("%s: it insists: %t, and then %t", name, first, again)
		}
	}
}

func TestAFullDiskLeadsADropThatMayBeUndone(t *testing.T) {
	n := newLoneNode(3, Cut{})
	n.run(time.Second)
	n.facts.Full = true
	if task, _ := n.Advance(&n.facts); task.Verb != Drop || task.Undoable == 0 {
		t.Errorf("the task is %+v", task)
	}
}
