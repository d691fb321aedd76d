//go:build linux

package test

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

// codeOf returns what a node answers for a claim, ready or not. A stranded claim gives 202 here, since the node still holds it.
func codeOf(t *testing.T, l *lab.Lab, node int, id string) int {
	t.Helper()
	reply := agentOf(t, l, node, 0).try(http.MethodGet, "/v1/claims/"+id+"?stale=true", nil, nil)
	if reply.Stranded() {
		return http.StatusAccepted
	}
	return reply.Code
}

// wantStillGone waits until some nodes agree, and wants them to say for a while that a claim has expired.
func wantStillGone(t *testing.T, l *lab.Lab, id string, nodes ...int) {
	t.Helper()
	l.AwaitAgreed(nodes...)
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		for _, node := range nodes {
			if code := codeOf(t, l, node, id); code != http.StatusGone {
				t.Fatalf("node %d answers %d for a claim that had expired", node, code)
			}
		}
	}
}

// daily sets a policy whose horizon will not move again while a test runs.
func daily(l *lab.Lab, grace time.Duration) { retain(l, grace, "--claims", "1", "--step", "24h") }

// dailyDespiteAbsences is daily for a lab that must drop once while over a tenth of it is away.
func dailyDespiteAbsences(l *lab.Lab, grace time.Duration) {
	retain(l, grace, "--claims", "1", "--step", "24h", "--now")
}

func oldID(ago time.Duration, n int) string {
	return fmt.Sprintf("%016x-%064x", time.Now().Add(-ago).UnixMicro(), n)
}

// Something comes after most nodes have marked, and one then restarts and marks again. It must drop no more than they do.
func TestNodesThatMarkAtDifferentTimesDropTheSameClaims(t *testing.T) {
	t.Parallel()
	const age = 100 * time.Hour
	for name, meanwhile := range map[string]func(l *lab.Lab, agents []agent, witness string){
		"an old claim": func(_ *lab.Lab, agents []agent, _ string) {
			agents[0].try(http.MethodPost, "/v1/claims", dated(observation("late"), age), nil) // it may be refused
		},
		"a retraction": func(_ *lab.Lab, agents []agent, witness string) {
			agents[1].publish(httpapi.Request{Kind: "retract", Parents: []string{witness}})
		},
		"a void": func(l *lab.Lab, agents []agent, _ string) {
			l.Void(agents[1].name, history.Now().Add(-2*age), history.Now(), 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := lab.Up(t, lab.Plan{Nodes: 4})
			agents := agentsOf(t, l, 0)
			old := agents[0].observeAgo(age, 100)
			first, second := agents[0].publish(dated(observation("seen"), age)), agents[1].publish(dated(observation("seen"), age))
			agents[2].publish(dated(relayOf(first.ID), age))
			agents[0].publish(observation("young"))
			awaitWhole(l)
			l.Kill(3) // so that the others wait for it once they have marked
			dailyDespiteAbsences(l, 0)
			time.Sleep(1500 * time.Millisecond)
			meanwhile(l, agents, second.ID)
			l.AwaitAgreed(0, 1, 2)
			l.Stop(2)
			l.Start(2)
			l.AwaitReady(2)
			awaitExpired(t, l, old[0], 0, 1, 2)
			l.AwaitAgreed(0, 1, 2)
			same(t, "what the node that restarted has dropped", firstDrop(t, l, 2), firstDrop(t, l, 0))
		})
	}
}

// firstDrop returns the numbers in a node's first line about a drop.
func firstDrop(t *testing.T, l *lab.Lab, node int) (numbers string) {
	eventually(t, "a line about the drop", func() (found bool) {
		log, err := os.ReadFile(l.LogPath(node))
		must(t, err)
		_, numbers, found = strings.Cut(string(log), " dropped=")
		numbers, _, _ = strings.Cut(numbers, " took=")
		return found
	})
	return numbers
}

// A cut tells 4,096 spans of awaited parents at most. A node that comes back with one more must not join two, and keep what lies between.
func TestANodeThatComesBackJoinsNoSpans(t *testing.T) {
	t.Parallel()
	const age = 100 * time.Hour
	l := lab.Up(t, lab.Plan{Nodes: 4})
	a, then := agentOf(t, l, 0, 0), time.Now().Add(-age)
	waiting := func(after time.Duration) httpapi.Request {
		return derivation("waiting", fmt.Sprintf("%016x-%064x", then.Add(after).UnixMicro(), 0))
	}
	old := a.publish(dated(observation("old"), age))
	a.publish(observation("young"))
	awaitWhole(l)
	l.Stop(0, 1, 2)
	agentOf(t, l, 3, 0).try(http.MethodPost, "/v1/claims", waiting(-time.Hour), nil)
	l.Stop(3)
	l.Start(0, 1, 2)
	l.AwaitReady(0, 1, 2)
	crowd := []httpapi.Request{waiting(-time.Second), waiting(time.Second)}
	for i := 1; len(crowd) < 4096; i++ {
		crowd = append(crowd, waiting(time.Duration(i)*10*time.Second))
	}
	for i := 0; i < len(crowd); i += 512 {
		a.batchAs(httpapi.Pending, crowd[i:i+512]...)
	}
	dailyDespiteAbsences(l, time.Second)
	awaitExpired(t, l, old.ID, 0, 1, 2)
	l.Start(3)
	wantStillGone(t, l, old.ID, l.All()...)
}

// The lab cannot tell a node that is dead from one that is cut off, and it must keep the parents of every claim that it has taken.
func TestAClaimThatACutOffNodeCitesComesBack(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.Up(t, lab.Plan{Nodes: 3})
		a := agentOf(t, l, 0, 0)
		old := a.observeAgo(100*time.Hour, 2)
		a.publish(observation("young"))
		awaitWhole(l)
		l.Split(2)
		dailyDespiteAbsences(l, time.Second)
		awaitExpired(t, l, old[0], 0, 1)
		relay := agentOf(t, l, 2, 0).publishAs(httpapi.Local, relayOf(old[0]))
		l.Heal()
		awaitExpired(t, l, old[1], l.All()...)
		l.AwaitAgreed(l.All()...)
		for node := range l.Nodes {
			same(t, "the relay and its parent", []int{codeOf(t, l, node, relay.ID), codeOf(t, l, node, old[0])}, []int{http.StatusOK, http.StatusOK})
		}
	})
}

// A claim is accepted on one side of a split, and expires there. Its copy waits on the other side, which gets its parent in the heal.
func TestACopyBringsNoExpiredClaimBack(t *testing.T) {
	t.Parallel()
	for name, retired := range map[string]bool{"its node stays": false, "its node is retired": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lab.Isolate(t, func() {
				l := lab.Up(t, lab.Plan{Nodes: 4})
				agentOf(t, l, 0, 0).observeAgo(100*time.Hour, 10)
				agentOf(t, l, 0, 0).publish(observation("young"))
				awaitWhole(l)
				l.Split(3)
				parent := agentOf(t, l, 3, 0).publishAs(httpapi.Local, dated(observation("parent"), 100*time.Hour))
				agentOf(t, l, 3, 0).publishAs(httpapi.Local, relayOf(parent.ID)) // which keeps it
				expired := agentOf(t, l, 0, 0).publishAs(httpapi.Pending, dated(relayOf(parent.ID), 99*time.Hour))
				l.Stop(3)
				retain(l, time.Hour, "--claims", "1", "--step", "24h", "--now") // so that both halves cut, after 5 s
				l.Split(0, 3)
				l.Start(3)
				l.Await("at the cut", func(s httpapi.Status) bool { return s.Horizon != "" }, l.All()...)
				awaitExpired(t, l, expired.ID, 0, 3)
				up := l.All()
				if retired {
					l.Kill(0)
					up = up[1:]
					l.Administer(1, "retire", l.Nodes[0].Name)
				}
				l.Heal()
				wantStillGone(t, l, expired.ID, up...)
			})
		})
	}
}

// A keeper is sent a stored claim whose parent it lacks, and is then away until both have expired.
func TestAStoredClaimsCopyExpiresThoughItsParentNeverCame(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		const home, keeper = 0, 4
		l := lab.Up(t, lab.Plan{Nodes: 5})
		others := l.All()[:keeper]
		awaitWhole(l)
		var relay httpapi.Claim
		stores := func(r httpapi.Request, reply *httpapi.Claim) bool {
			return agentOf(t, l, home, 0).try(http.MethodPost, "/v1/claims", r, reply).Code == http.StatusCreated
		}
		l.Split(home, keeper)
		young := dated(observation("young"), 0)
		eventually(t, "a link for second copies", func() bool { return stores(young, new(httpapi.Claim)) })
		// That link outlasts those of the trees, since nothing is asked on it.
		l.Split(keeper)
		eventually(t, "the trees to part", func() bool { return !isUplink(l, home, keeper) && !isUplink(l, keeper, home) })
		l.AwaitReady(others...)
		parent := agentOf(t, l, 1, 0).publish(dated(observation("parent"), 100*time.Hour))
		l.AwaitAgreed(others...)
		l.Cut("one node is heard by the keeper alone", func(from, to int) bool { return from == keeper || (from == home) != (to == keeper) })
		request := dated(relayOf(parent.ID), 99*time.Hour)
		eventually(t, "the keeper to get the claim alone", func() bool {
			return !stores(request, &relay) && codeOf(t, l, keeper, relay.ID) == http.StatusAccepted
		})
		l.Kill(keeper)
		l.Heal()
		l.AwaitReady(others...)
		eventually(t, "the claim to be stored", func() bool { return stores(request, &relay) })
		l.Administer(others[0], "retain", "--claims", "1", "--step", "24h", "--grace", "1s", "--yes", "--now")
		awaitExpired(t, l, relay.ID, others...)
		for range 2 {
			l.Start(keeper)
			l.AwaitReady(keeper)
			awaitExpired(t, l, relay.ID, keeper)
			l.Kill(keeper)
		}
	})
}

func isUplink(l *lab.Lab, node, of int) bool {
	s, name := l.Status(of), l.Nodes[node].Name
	return s.Uplink == name || s.SecondUplink == name
}

// The claim's node loses its disk, and is back before the holder of the only copy, which has slept through the cut.
func TestAHolderThatComesBackLastKeepsAPendingClaimsCopy(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 7})
	home := agentOf(t, l, 6, 0)
	old := home.publish(dated(observation("old"), 100*time.Hour))
	home.publish(observation("young"))
	waiting := home.publishAs(httpapi.Pending, dated(derivation("waiting", oldID(101*time.Hour, 1)), 99*time.Hour))
	awaitWhole(l)
	var holders, others []int
	for node := range 6 {
		if codeOf(t, l, node, waiting.ID) == http.StatusAccepted {
			holders = append(holders, node)
		} else {
			others = append(others, node)
		}
	}
	// A slow reply prompts another copy, so there may be any number. Those that hold none must be a majority.
	if short := len(holders) + 2 - len(others); short > 0 {
		added := l.Enrol(short)
		l.Start(added...)
		awaitWhole(l)
		others = append(others, added...)
	}
	l.Kill(append(holders, 6)...)
	l.Wipe(6)
	l.Start(6)
	l.Administer(others[0], "retain", "--claims", "1", "--step", "24h", "--grace", "1s", "--yes", "--now")
	awaitExpired(t, l, old.ID, others...)
	time.Sleep(4 * time.Second) // the node asks for its claims ever less often
	l.Start(holders...)
	l.AwaitReady(holders...)
	awaitExpired(t, l, old.ID, holders...)
	eventually(t, "the node to fetch its claim back", func() bool { return codeOf(t, l, 6, waiting.ID) == http.StatusAccepted })
}

// A node that was away still holds a witness that the others have dropped, and a new one has joined its finding. The old one comes back.
func TestAFeedShowsAClaimOnceThoughItIsDroppedAndComesBack(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 3})
	a := agentOf(t, l, 0, 0)
	early := a.stream(http.StatusOK, "/v1/feed", "")
	wantNext := func(feed *httpapi.Stream, claims ...httpapi.Claim) {
		t.Helper()
		for _, c := range claims {
			same(t, "the next event", next[httpapi.Claim](t, feed).ID, c.ID)
		}
	}
	first := a.publish(dated(observation("seen twice"), 100*time.Hour))
	wantNext(early, first, a.publish(observation("young")))
	awaitWhole(l)
	l.Stop(2)
	dailyDespiteAbsences(l, time.Second)
	awaitExpired(t, l, first.ID, 0, 1)
	late := a.stream(http.StatusOK, "/v1/feed", "")
	second := agentOf(t, l, 1, 0).publish(observation("seen twice"))
	wantNext(early, second)
	wantNext(late, second)
	resumeEarly, resumeLate := early.LastID, late.LastID
	l.Start(2)
	eventually(t, "the witness to come back", func() bool { return codeOf(t, l, 0, first.ID) == http.StatusOK })
	last := a.publish(observation("last"))
	wantNext(early, last)
	wantNext(late, first, last) // which has never shown it

	l.Stop(0)
	l.Start(0)
	l.AwaitReady(0)
	wantNext(a.stream(http.StatusOK, "/v1/feed", resumeEarly), last)
	wantNext(a.stream(http.StatusOK, "/v1/feed", resumeLate), first, last)
}
