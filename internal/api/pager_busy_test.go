package api

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/store"
)

// These tests judge the pager while other bugs stay busy, and give it little time.

var (
	joinedCrashes    = client.Threshold{Verdict: "reported", MinCount: 2, Open: true, Joined: true}
	twiceExploitable = client.Condition{Verdict: "exploitable", Count: 2}
)

const (
	riseBound = 3 * time.Second
	fallBound = riseBound + 5*time.Second
)

// judge has two agents give a subject each of some verdicts, in no time, and returns the last claim.
func (n *pagedNode) judge(subject string, verdicts ...string) (last client.Claim) {
	for _, verdict := range verdicts {
		for agent := range 2 {
			last = n.publish(n.agents[agent], observe(subject, verdict))
		}
	}
	return last
}

// seeElsewhere brings an observation from another node.
func (n *pagedNode) seeElsewhere(subject, verdict string) {
	far := n.keys["far"]
	c := claim.Claim{Kind: claim.Observe, Lab: n.server.Registry.Lab(), Enrolment: far.Enrolment(), At: uint64(time.Now().UnixMicro()), Subject: subject, Verdict: verdict}
	block, _, err := claim.Seal(c, far.Key)
	equal(n.t, "the seal", err, nil)
	equal(n.t, "its status", must(n.store.Ingest([]claim.Block{block}, store.IngestOptions{}))[0].Status, store.Accepted)
}

// keepBusy has an agent give some subjects a verdict in turn, ten times a second.
func (n *pagedNode) keepBusy(verdict string, subjects ...string) (stop func()) {
	ctx, cancel := context.WithCancel(n.t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			n.publish(n.agents[0], observe(subjects[i%len(subjects)], verdict))
			time.Sleep(100 * time.Millisecond)
		}
	})
	return func() { cancel(); running.Wait() }
}

func TestAPagerKeepsUpWhileAJoinedBugStaysBusy(t *testing.T) {
	for _, verdict := range []string{"reported", "exploitable"} {
		t.Run(verdict, func(t *testing.T) {
			withPagedNode(t, joinedCrashes, func(n *pagedNode) {
				n.raiseLevel()
				n.condition, n.roundTrip = twiceExploitable, 30*time.Millisecond
				var busy []string
				for i := range 10 {
					busy = append(busy, fmt.Sprint("busy", i))
					if n.judge(busy[i], "reported", "exploitable"); i > 0 {
						n.join(busy[0], busy[i])
					}
				}
				n.startPager()
				n.want("+busy0")
				defer n.keepBusy(verdict, busy...)()
				time.Sleep(20 * time.Second)
				judged := n.judge("new", "reported", "exploitable")
				n.wantWithin(riseBound, "+new")
				n.say(1, retract(judged.ID))
				n.wantWithin(fallBound, "-new")
				n.away(func() { n.judge("new", "exploitable") })
				n.wantWithin(riseBound, "+new")
			})
		})
	}
}

func TestABusyBugFallsThoughItStaysAtTheThreshold(t *testing.T) {
	for name, c := range map[string]struct {
		fell func(n *pagedNode, verdict client.Claim)
		want string
	}{
		"its condition ends": {func(n *pagedNode, verdict client.Claim) { n.say(1, retract(verdict.ID)) }, "-busy"},
		"it is a duplicate":  {func(n *pagedNode, _ client.Claim) { n.join("older", "busy") }, "-busy"},
	} {
		t.Run(name, func(t *testing.T) {
			withPagedNode(t, joinedCrashes, func(n *pagedNode) {
				n.raiseLevel()
				n.condition = twiceExploitable
				n.startPager()
				n.judge("older", "reported", "exploitable")
				n.want("+older")
				verdict := n.judge("busy", "reported", "exploitable")
				n.want("+busy")
				n.judge("busy too", "reported")
				n.join("busy", "busy too")
				defer n.keepBusy("reported", "busy", "busy too")()
				c.fell(n, verdict)
				n.wantWithin(fallBound, c.want)
			})
		})
	}
}

func TestAReturnBetweenTwoDipsRestartsTheWaitForAFall(t *testing.T) {
	withPagedNode(t, confirmed, func(n *pagedNode) {
		n.roundTrip = 100 * time.Millisecond
		n.startPager()
		bug := n.see("bug", 0, 1)
		n.want("+bug")
		n.say(1, retract(bug.ID))
		time.Sleep(3 * time.Second)
		n.publish(n.agents[2], retract(n.publish(n.agents[2], observe("bug", "exploitable")).ID))
		n.wantWithin(4*time.Second, "")
		n.want("-bug")
	})
}

func TestOldVerdictsHoldUpNoPageAtAStart(t *testing.T) {
	withPagedNode(t, joinedCrashes, func(n *pagedNode) {
		n.condition, n.roundTrip = twiceExploitable, 30*time.Millisecond
		n.judge("oldest", "reported", "exploitable")
		for i := range 200 {
			n.judge(fmt.Sprint("old", i), "exploitable")
		}
		n.startPager()
		n.judge("new", "reported", "exploitable")
		n.wantWithin(riseBound, "+new")
		n.want("+oldest")
	})
}

func TestARegressionIsPagedThoughALaterResolveClosesNothing(t *testing.T) {
	for absence, during := range absences {
		t.Run(absence, func(t *testing.T) {
			withPagedNode(t, stillOpen, func(n *pagedNode) {
				n.raiseLevel()
				n.see("bug", 0)
				fixedAt := time.Now()
				time.Sleep(time.Minute)
				bug := n.see("bug", 1)
				n.startPager()
				n.want("+bug")
				during(n, func() {
					n.resolveByFix(bug.ID, time.Since(fixedAt))
					n.see("bug", 2)
					n.say(3, dated(resolve(bug.ID), fixedAt))
				})
				n.want("-bug +bug")
			})
		})
	}
}

func TestABugStandsByItsGroupOnceTheReportedFindingHasExpired(t *testing.T) {
	for absence, during := range absences {
		for _, others := range [][]string{{"second"}, {"second", "third"}} {
			t.Run(fmt.Sprint(absence, others), func(t *testing.T) {
				withPagedNode(t, joinedOpen, func(n *pagedNode) {
					n.raiseLevel()
					first := n.see("first", 0)
					n.see("second", 1, 2, 3) // the older witnesses that stay
					far := time.Now()
					var last client.Claim
					for _, subject := range others {
						n.join("first", subject)
						last = n.see(subject, 4)
					}
					n.startPager()
					n.want("+first")
					during(n, func() { n.thin(far); n.see("second", 4) })
					n.want("")
					equal(t, "it has expired", must(n.agents[0].Standing(n.t.Context(), first.Finding, client.Question{Threshold: confirmed})).Subject, "")
					during(n, func() { n.say(0, resolve(last.ID)); n.see("second", 0, 1) })
					n.want("-first +first")
					during(n, func() { n.say(0, resolve(last.ID)) })
					n.want("-first")
					equal(t, "the id of the fall", n.heard[len(n.heard)-1].ID, first.Finding)
				})
			})
		}
	}
}

func TestAGroupThatFormsInASplitIsRemembered(t *testing.T) {
	withPagedNode(t, joinedOpen, func(n *pagedNode) {
		n.raiseLevel()
		n.see("older", 2)
		bug := n.see("bug", 0, 1)
		n.startPager()
		n.want("+bug")
		n.cover(2, 4)
		n.say(1, retract(bug.ID))
		link := n.join("bug", "older")
		n.want("")
		n.cover(4, 4)
		n.say(curator, retract(link.ID))
		n.want("-bug")
	})
}

func TestAConditionNeedsAsManyNodesAsTheThreshold(t *testing.T) {
	for absence, during := range absences {
		t.Run(absence, func(t *testing.T) {
			threshold := joinedCrashes
			threshold.MinNodes = 2
			withPagedNode(t, threshold, func(n *pagedNode) {
				n.condition = twiceExploitable
				n.startPager()
				during(n, func() {
					n.judge("bug", "reported", "exploitable")
					n.seeElsewhere("bug", "reported")
				})
				n.want("")
				during(n, func() { n.seeElsewhere("bug", "exploitable") })
				n.want("+bug")
			})
		})
	}
}

func TestARegressionIsPagedThoughOneAgentMadeAllTheLatestSightings(t *testing.T) {
	for absence, during := range absences {
		t.Run(absence, func(t *testing.T) {
			withPagedNode(t, stillOpen, func(n *pagedNode) {
				n.raiseLevel()
				bug := n.see("bug", 1)
				fixedAt := time.Now()
				time.Sleep(time.Minute)
				n.see("bug", slices.Repeat([]int{0}, 2*query.MostSightings)...)
				n.startPager()
				n.want("+bug")
				during(n, func() {
					n.resolveByFix(bug.ID, time.Since(fixedAt))
					n.see("bug", 2)
				})
				n.want("-bug +bug")
			})
		})
	}
}
