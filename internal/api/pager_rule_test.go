package api

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/disk/disktest"
)

// absences are the ways in which a pager can come to know of something. All must give the same reports.
var absences = map[string]func(n *pagedNode, meanwhile func()){
	"it runs":       func(_ *pagedNode, meanwhile func()) { meanwhile() },
	"it is cut off": (*pagedNode).unseen,
	"it is stopped": (*pagedNode).away,
	"it is moved":   (*pagedNode).moved,
	"a rebuild": func(n *pagedNode, meanwhile func()) {
		n.away(func() { meanwhile(); n.restart(n.removeIndex) })
	},
}

func TestWhatAPagerReportsOfAPagedBugDoesNotDependOnWhereItWas(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(n *pagedNode, bug client.Claim)
		want      string
	}{
		"a resolve":    {func(n *pagedNode, bug client.Claim) { n.say(0, resolve(bug.ID)) }, "-bug"},
		"a retraction": {func(n *pagedNode, bug client.Claim) { n.say(1, retract(bug.ID)) }, "-bug"},
		"a brief fall": {func(n *pagedNode, bug client.Claim) { n.say(1, retract(bug.ID)); n.see("bug", 2) }, ""},
		"a regression": {func(n *pagedNode, bug client.Claim) { n.say(0, resolve(bug.ID)); n.see("bug", 2, 3) }, "-bug +bug"},
		"a resolve that closes nothing": {func(n *pagedNode, bug client.Claim) {
			n.resolveByFix(bug.ID, time.Hour)
			n.see("bug", 2)
		}, ""},
		"a fix that is older than later sightings": {func(n *pagedNode, bug client.Claim) {
			time.Sleep(time.Minute)
			n.see("bug", 2, 3)
			n.resolveByFix(bug.ID, 30*time.Second)
		}, "-bug +bug"},
		"a regression whose first witnesses have retracted": {func(n *pagedNode, bug client.Claim) {
			n.see("bug", 2, 3)
			n.say(1, retract(bug.ID))
			n.say(0, retract(n.see("bug", 0).ID))
			n.say(0, resolve(bug.ID))
			n.see("bug", 2, 3)
		}, "-bug +bug"},
		"a link with a bug that was resolved long ago": {func(n *pagedNode, _ client.Claim) { n.join("bug", "old"); n.see("bug", 2) }, ""},
		"a resolve of a member that has just joined": {func(n *pagedNode, _ client.Claim) {
			other := n.see("other", 2)
			n.join("bug", "other")
			n.say(0, resolve(other.ID))
			n.see("other", 0, 1)
		}, "-bug +bug"},
		"a group that parts": {func(n *pagedNode, bug client.Claim) {
			n.see("old", 3)
			link := n.join("bug", "old")
			n.say(1, retract(bug.ID))
			n.say(curator, retract(link.ID))
		}, "-bug"},
		"an expiry": {func(n *pagedNode, _ client.Claim) { n.see("noise", 0); n.thin(time.Now()) }, "-bug"},
		"thinning": {func(n *pagedNode, _ client.Claim) {
			n.say(3, retract(n.see("bug", 2, 3).ID))
			n.thin(n.see("bug", 4, 4).At)
		}, ""},
	} {
		for absence, during := range absences {
			t.Run(name+"/"+absence, func(t *testing.T) {
				withPagedNode(t, joinedOpen, func(n *pagedNode) {
					n.raiseLevel()
					n.say(0, resolve(n.see("old", 2).ID))
					time.Sleep(2 * time.Hour)
					n.startPager()
					bug := n.see("bug", 0, 1)
					n.want("+bug")
					during(n, func() { c.meanwhile(n, bug) })
					n.want(c.want)
				})
			})
		}
	}
}

func TestARegressionIsPagedThoughItsResolveIsDatedBeforeAnEarlierOne(t *testing.T) {
	for absence, during := range absences {
		t.Run(absence, func(t *testing.T) {
			withPagedNode(t, stillOpen, func(n *pagedNode) {
				n.raiseLevel()
				n.say(0, resolve(n.see("bug", 2).ID))
				n.startPager()
				var bug client.Claim
				for agent := range 2 { // the resolve had not seen these
					bug = n.say(agent, dated(observe("bug", "exploitable"), time.Now().Add(-2*time.Hour)))
				}
				n.want("+bug")
				during(n, func() { n.resolveByFix(bug.ID, time.Hour); n.see("bug", 2, 3) })
				n.want("-bug +bug")
			})
		})
	}
}

// A fix's time leaves open what was seen after it. That may be too little to stand, until the bug comes back.
func TestARegressionIsPagedThoughItsResolveLeftASightingOpen(t *testing.T) {
	for _, threshold := range []client.Threshold{stillOpen, joinedOpen} {
		for absence, during := range absences {
			t.Run(fmt.Sprint(absence, "/joined=", threshold.Joined), func(t *testing.T) {
				withPagedNode(t, threshold, func(n *pagedNode) {
					n.raiseLevel()
					n.see("back", 0)
					n.see("never fell", 0)
					n.join("back", "back again")
					fixedAt := time.Now()
					time.Sleep(time.Minute)
					back, neverFell := n.see("back", 1, 1), n.see("never fell", 1)
					n.see("back again", 1)
					n.startPager()
					n.want("+never fell +back")
					during(n, func() {
						n.see("never fell", 2)
						n.resolveByFix(neverFell.ID, time.Since(fixedAt))
						n.resolveByFix(back.ID, time.Since(fixedAt))
						n.see("back", 2)
					})
					n.want("-back +back")
				})
			})
		}
	}
}

func TestFromNowPagesWhatIsConfirmedWhileItWaitsForItsNode(t *testing.T) {
	for name, c := range map[string]struct {
		condition client.Condition
		restarts  bool
		plain     bool
		want      string
	}{
		"alone":            {want: "+grows"},
		"with a restart":   {restarts: true, want: "+grows"},
		"with no file":     {plain: true, want: "+grows"},
		"with a condition": {condition: client.Condition{Verdict: "bad", Count: 1}, restarts: true, want: "+judged +grows"},
	} {
		t.Run(name, func(t *testing.T) {
			withPagedNode(t, client.Threshold{Verdict: "exploitable", MinCount: 2, Open: true, FromNow: true}, func(n *pagedNode) {
				n.condition = c.condition
				n.see("old", 0, 1)
				n.see("judged", 0, 1)
				n.see("grows", 0)
				n.say(0, observe("old", "bad"))
				n.say(0, observe("grows", "bad"))
				n.unseen(func() {
					if c.plain {
						n.startPlainWatch()
					} else {
						n.startPager()
					}
					n.see("grows", 1)
					n.say(0, observe("judged", "bad"))
					if c.restarts {
						n.away(func() {})
					}
				})
				n.want(c.want)
			})
		})
	}
}

func TestFromNowGoesByWhenItsNodeAcceptedClaimsAndNotByTheirDates(t *testing.T) {
	backdated := func(subject, verdict string) client.Request {
		return dated(observe(subject, verdict), time.Now().Add(-time.Hour))
	}
	for name, c := range map[string]struct {
		condition     client.Condition
		plain, joined bool
		want          string
	}{
		"alone":            {want: "+grows"},
		"joined":           {joined: true, want: "+grows"},
		"with no file":     {plain: true, want: "+grows"},
		"with a condition": {condition: client.Condition{Verdict: "bad", Count: 1}, want: "+judged +grows"},
	} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/restarts=", restarts), func(t *testing.T) {
				withPagedNode(t, client.Threshold{Verdict: "exploitable", MinCount: 2, Open: true, Joined: c.joined, FromNow: true}, func(n *pagedNode) {
					n.condition = c.condition
					n.see("old", 0, 1)
					n.see("judged", 0, 1)
					n.see("grows", 0)
					n.say(0, observe("old", "bad"))
					n.say(0, observe("grows", "bad"))
					n.unseen(func() {
						if c.plain {
							n.startPlainWatch()
						} else {
							n.startPager()
						}
						time.Sleep(2 * time.Second)
						n.say(1, backdated("grows", "exploitable"))
						n.say(0, backdated("judged", "bad"))
						n.say(2, backdated("old", "exploitable"))
						if restarts {
							n.restart()
						}
					})
					n.want(c.want)
				})
			})
		}
	}
}

func TestFromNowPagesARegressionThatComesWhileItWaitsForItsNode(t *testing.T) {
	withPagedNode(t, client.Threshold{MinCount: 1, Open: true, FromNow: true}, func(n *pagedNode) {
		n.raiseLevel()
		back := n.see("back", 0)
		n.unseen(func() {
			n.startPager()
			time.Sleep(2 * time.Second)
			n.say(0, resolve(back.ID))
			n.say(0, dated(observe("back", "exploitable"), time.Now().Add(-time.Hour)))
		})
		n.want("-back +back")
	})
}

func TestFromNowGoesByNoDateIfItsNodeAnswers(t *testing.T) {
	withPagedNode(t, client.Threshold{MinCount: 1, FromNow: true}, func(n *pagedNode) {
		n.say(0, dated(observe("bug", "exploitable"), time.Now().Add(time.Minute)))
		n.startPager()
		n.want("")
	})
}

func TestAFallWaitsFiveSecondsOnANodeInTouchWithAMajority(t *testing.T) {
	withPagedNode(t, confirmed, func(n *pagedNode) {
		reports := func() int {
			n.mu.Lock()
			defer n.mu.Unlock()
			return len(n.reports)
		}
		n.startPager()
		bug := n.see("bug", 0, 1)
		n.want("+bug")
		n.cover(2, 4)
		n.say(1, retract(bug.ID))
		n.see("new", 0, 1)
		n.want("+new")
		n.cover(3, 4)
		time.Sleep(4900 * time.Millisecond)
		equal(t, "early reports", reports(), 0)
		time.Sleep(2 * time.Second)
		equal(t, "reports", reports(), 1)
		n.want("-bug")
	})
}

func TestOfTwoReportedBugsThatProveToBeOneTheYoungerFalls(t *testing.T) {
	for absence, during := range absences {
		t.Run(absence, func(t *testing.T) {
			withPagedNode(t, joinedOpen, func(n *pagedNode) {
				n.startPager()
				n.see("older", 0, 1)
				n.see("younger", 2, 3)
				n.want("+older +younger")
				var link client.Claim
				during(n, func() { link = n.join("older", "younger") })
				n.want("-younger")
				during(n, func() { n.say(curator, retract(link.ID)) })
				n.want("+younger")
			})
		})
	}
}

func TestAPagerWithAConditionPagesWhenAnExploitableBugComesBack(t *testing.T) {
	for absence, during := range absences {
		t.Run(absence, func(t *testing.T) {
			withPagedNode(t, client.Threshold{Verdict: "reported", MinCount: 2, Open: true, Joined: true}, func(n *pagedNode) {
				judge := func(subject, verdict string, agents ...int) (last client.Claim) {
					for _, agent := range agents {
						last = n.say(agent, observe(subject, verdict))
					}
					return last
				}
				n.condition = client.Condition{Verdict: "Exploitable", Count: 2}
				n.startPager()
				crash := judge("bug", "reported", 0, 1)
				judge("duplicate", "reported", 0, 1)
				judge("bug", "benign", 2, 3, 4)
				judge("bug", "exploitable", 0)
				n.want("")
				var verdict, link client.Claim
				during(n, func() { verdict = judge("bug", "exploitable", 1) })
				n.want("+bug")
				equal(t, "its rivals", fmt.Sprint(mapped(n.heard[0].Rivals, func(r client.Rival) string { return fmt.Sprint(r.Verdict, r.Count) })), "[benign3 exploitable2]")
				during(n, func() { n.say(0, resolve(crash.ID)); n.say(0, resolve(verdict.ID)) })
				n.want("-bug")
				during(n, func() { judge("bug", "reported", 2, 3) })
				n.want("+bug")
				during(n, func() { n.say(1, retract(verdict.ID)) })
				n.want("-bug")

				// The verdict may be on a subject that has no crash of its own, so that the link changes no finding's numbers.
				judge("analysis", "exploitable", 2, 3)
				n.want("")
				during(n, func() { link = n.join("duplicate", "analysis") })
				n.want("+duplicate")
				during(n, func() { n.say(curator, retract(link.ID)) })
				n.want("-duplicate")
			})
		})
	}
}

func TestFromNowSkipsWhatStandsAtTheStartAndRemembersIt(t *testing.T) {
	for name, condition := range map[string]client.Condition{"alone": {}, "with a condition": {Verdict: "exploitable", Count: 1}} {
		t.Run(name, func(t *testing.T) {
			withPagedNode(t, client.Threshold{MinCount: 2, Open: true, FromNow: true}, func(n *pagedNode) {
				n.condition = condition
				fixed, back, kept := n.see("fixed", 0, 1), n.see("back", 0, 1), n.see("kept", 0, 1)
				n.see("grows", 0)
				n.startPager()
				n.want("")
				n.moved(func() {
					n.say(0, resolve(fixed.ID))
					n.resolveByFix(kept.ID, time.Hour)
					n.see("grows", 1)
				})
				n.want("+grows -fixed")
				n.moved(func() { n.say(0, resolve(back.ID)); n.see("back", 2, 3) })
				n.want("-back +back")
			})
		})
	}
}

func TestAFileThatTakesUpTheOpenCountKeepsItsMemory(t *testing.T) {
	withPagedNode(t, confirmed, func(n *pagedNode) {
		n.startPager()
		n.confirmAndResolve("fixed")
		back := n.see("back", 0, 1)
		n.want("+fixed +back")
		n.away(func() { n.threshold = stillOpen })
		n.want("-fixed")
		n.away(func() { n.say(0, resolve(back.ID)); n.see("back", 2, 3) })
		n.want("-back +back")
		n.away(func() { n.threshold = confirmed })
		n.want("+fixed")
	})
}

func TestAWatchWithNoFileGoesOnAsAPagerWhereItLosesItsPlace(t *testing.T) {
	for fromNow, first := range map[bool]string{false: "+fixed +kept +old -fixed", true: "-fixed"} {
		withPagedNode(t, client.Threshold{MinCount: 2, Open: true, FromNow: fromNow}, func(n *pagedNode) {
			old := n.see("old", 0, 1)
			n.see("kept", 0, 1)
			fixed := n.see("fixed", 0, 1)
			n.startPlainWatch()
			n.say(0, resolve(fixed.ID))
			n.want(first)
			n.unseen(func() {
				n.see("noise", 0)
				n.expire()
				n.say(0, resolve(old.ID))
				n.see("bug", 0, 1)
			})
			n.want("skipping +bug -old")
		})
	}
}

func TestAWatchWithNoFileNamesRivals(t *testing.T) {
	withPagedNode(t, confirmed, func(n *pagedNode) {
		benign := n.say(2, observe("bug", "benign"))
		n.say(3, retract(n.say(3, observe("bug", "withdrawn")).ID))
		n.startPlainWatch()
		n.see("bug", 0, 1)
		n.want("+bug")
		equal(t, "its rivals", toJSON(n.heard[0].Rivals), toJSON([]client.Rival{{ID: benign.Finding, Verdict: "benign", Count: 1, OpenCount: 1}}))
	})
}

func TestAPagerOnANewDiskReportsWhatThatHas(t *testing.T) {
	withPagedNode(t, confirmed, func(n *pagedNode) {
		n.startPager()
		n.see("lost", 0, 1)
		n.want("+lost")
		n.unseen(func() {
			n.restart(func() { n.disk = disktest.New() })
			n.see("bug", 0, 1)
		})
		n.want("+bug -lost")
	})
}

func TestARestoreEndsAWatchThatHasYetToPassIt(t *testing.T) {
	withPagedNode(t, stillOpen, func(n *pagedNode) {
		n.see("noise", 0)
		watch := must(n.agents[0].Watch(n.t.Context(), stillOpen, ""))
		defer watch.Close()
		before := watch.LastEventID()
		n.startPager()
		n.restoring(func() {
			n.confirmAndResolve("fixed long ago")
			n.see("bug", 0, 1)
		})
		_, err := watch.Next()
		equal(t, "an open watch", client.StatusCode(err), http.StatusGone)
		_, err = n.agents[0].Watch(n.t.Context(), stillOpen, before)
		equal(t, "a resumed one", client.StatusCode(err), http.StatusGone)
		_, err = n.agents[0].Watch(n.t.Context(), stillOpen, "~"+before)
		equal(t, "the next try of a reader of 0.5.0", client.StatusCode(err), http.StatusGone)
		n.want("+bug")
	})
}

// A watch without hints would send a fall and a rise for each of these claims, since each makes its finding the group's oldest.
func TestAWatchWithHintsTellsOfAnImportIntoAJoinedBugOnce(t *testing.T) {
	withPagedNode(t, joinedOpen, func(n *pagedNode) {
		n.see("a", 0, 1)
		n.see("b", 2)
		n.join("a", "b")
		hints := client.Threshold{MinCount: 2, Open: true, Joined: true, Hints: true, FromNow: true}
		watch := must(n.agents[0].Watch(n.t.Context(), hints, ""))
		watch.Close()
		for i := range 200 {
			n.publish(n.agents[3], dated(observe("ab"[i%2:][:1], "exploitable"), time.Now().Add(-time.Duration(i+1)*time.Minute)))
		}
		n.see("new", 0, 1)
		defer watch.Close()
		var told []string
		for e := must(watch.Next()); e.Subject != "new"; e = must(watch.Next()) {
			if e.Hint != client.Named {
				told = append(told, fmt.Sprint(e.Subject, e.JoinedOpenCount))
			}
		}
		equal(t, "the events", fmt.Sprint(told), "[a4 b4]")
	})
}

func TestAQuestionAboutAFindingIsChecked(t *testing.T) {
	t.Parallel()
	n := newTestNode(t)
	path := "/v1/findings/" + n.publish(n.ann, observe("bug", "v")).Finding + "/standing"
	wantProblem(t, n.get(path), 422, "min_count")
	for _, condition := range []string{"exploitable", "exploitable:0", ":2", "2"} {
		wantProblem(t, n.get(path+"?min_count=1&if="+condition), 422, "if")
	}
	wantProblem(t, n.get(path+"?min_count=1&sightings=x"), 422, "sightings")
	wantFields(t, n.get(path+"?min_count=1&if=v:1"), 200, `{"fell":null,"count":1}`)
	wantFields(t, n.get(path+"?min_count=1&prefix=other"), 200, `{"fell":true}`)
}
