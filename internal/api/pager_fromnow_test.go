package api

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/tools/notify"
)

func fromNow(t client.Threshold) client.Threshold {
	t.FromNow = true
	return t
}

func TestFromNowSkipsWhatStoodOnAReadyNodeHoweverLongThatTakes(t *testing.T) {
	for _, condition := range []client.Condition{{}, twiceExploitable} {
		for _, roundTrip := range []time.Duration{300 * time.Millisecond, 2 * time.Second} {
			t.Run(fmt.Sprint(condition, " at ", roundTrip), func(t *testing.T) {
				withPagedNode(t, fromNow(joinedCrashes), func(n *pagedNode) {
					n.raiseLevel()
					n.condition, n.roundTrip = condition, roundTrip
					for i := range 5 {
						n.judge(fmt.Sprint("old", i), "reported", "exploitable")
					}
					n.judge("crash", "reported")
					n.judge("analysis", "exploitable")
					n.join("crash", "analysis")
					defer n.keepBusy("reported", "old0", "crash")()
					n.startPager()
					n.judge("new", "reported", "exploitable")
					n.want("+new")
					equal(t, "in doubt", slices.ContainsFunc(n.heard, func(r notify.Report) bool { return r.InDoubt }), false)
				})
			})
		}
	}
}

func TestFromNowPagesABugThatALaterLinkConfirms(t *testing.T) {
	withPagedNode(t, fromNow(joinedCrashes), func(n *pagedNode) {
		n.raiseLevel()
		n.condition = twiceExploitable
		for _, name := range []string{"joined before", "joined after"} {
			n.judge(name, "reported")
			n.judge(name+", analysed", "exploitable")
		}
		n.join("joined before", "joined before, analysed")
		n.unseen(func() {
			n.startPager()
			n.join("joined after", "joined after, analysed")
		})
		n.want("+joined after")
	})
}

// This group's subjects are too long for a watch to give.
func TestFromNowAsksForAGroupThatItsWatchDoesNotName(t *testing.T) {
	for roundTrip, want := range map[time.Duration]string{0: "[new false]", 2 * time.Second: "[crash true new false]"} {
		withPagedNode(t, fromNow(joinedCrashes), func(n *pagedNode) {
			n.raiseLevel()
			n.condition, n.roundTrip = twiceExploitable, roundTrip
			n.judge("crash", "reported")
			n.judge("analysis", "exploitable")
			n.join("crash", "analysis")
			for i := range 80 {
				n.join("analysis", fmt.Sprint(strings.Repeat("x", 900), i))
			}
			n.startPager()
			n.judge("new", "reported", "exploitable")
			time.Sleep(20 * time.Minute)
			n.stop()
			equal(t, "the reports, and whether each is in doubt", n.doubts(), want)
		})
	}
}

func (n *pagedNode) doubts() string {
	var told []string
	for _, r := range n.heard {
		told = append(told, fmt.Sprint(r.Subject, " ", r.InDoubt))
	}
	slices.Sort(told)
	return fmt.Sprint(told)
}

// A first fill brings old and new claims alike, and so do the records.
func TestFromNowPagesInDoubtWhatARefilledNodeCannotPlace(t *testing.T) {
	for _, condition := range []client.Condition{{}, twiceExploitable} {
		for _, plain := range []bool{false, true} {
			t.Run(fmt.Sprint(condition, " plain=", plain), func(t *testing.T) {
				withPagedNode(t, fromNow(joinedCrashes), func(n *pagedNode) {
					n.condition = condition
					n.unseen(func() {
						n.restart(func() { n.disk = disktest.New() })
						if plain {
							n.startPlainWatch()
						} else {
							n.startPager()
						}
						for agent := range 2 {
							for _, verdict := range []string{"reported", "exploitable"} {
								n.publish(n.agents[agent], dated(observe("backdated", verdict), time.Now().Add(-time.Hour)))
							}
						}
						n.judge("new", "reported", "exploitable")
						n.store.FollowLab(caughtUp{})
						time.Sleep(2 * time.Second)
					})
					time.Sleep(time.Minute)
					n.stop()
					equal(t, "the reports, and whether each is in doubt", n.doubts(), "[backdated true new false]")
				})
			})
		}
	}
}

func TestWhatFromNowHasSkippedHoldsUpNoPage(t *testing.T) {
	withPagedNode(t, fromNow(joinedCrashes), func(n *pagedNode) {
		n.condition, n.roundTrip = twiceExploitable, 400*time.Millisecond
		for i := range 50 {
			n.judge(fmt.Sprint("old", i), "reported", "exploitable")
		}
		n.startPager()
		n.judge("new", "reported", "exploitable") // before the pager's own watches open
		n.wantWithin(2*riseBound, "+new")
	})
}
