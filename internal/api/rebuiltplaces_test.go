package api

import (
	"net/http"
	"testing"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/disk/disktest"
)

func TestAFeedOutlastsTheExpiryOfItsPlaceAndARebuild(t *testing.T) {
	for name, kept := range map[string]struct{ before, after bool }{"a claim is kept before it": {before: true}, "or after it": {after: true}} {
		t.Run(name, func(t *testing.T) {
			withPagedNode(t, confirmed, func(n *pagedNode) {
				history := func() (places []string, next client.Claim) {
					if kept.before {
						n.see("old bug", 0, 1)
					}
					for _, subject := range []string{"noise", "more noise"} {
						n.see(subject, 0)
						feed := must(n.agents[0].Feed(n.t.Context(), ""))
						places = append(places, feed.LastEventID())
						feed.Close()
					}
					if !kept.after {
						n.restart()
					}
					next = n.see("bug", 0)
					n.see("bug", 1)
					n.expire()
					n.restart(n.removeIndex)
					return places, next
				}
				places, next := history()
				feed := must(n.agents[0].Feed(n.t.Context(), places[1]))
				equal(t, "the next claim", must(feed.Next()).ID, next.ID)
				feed.Close()
				_, err := n.agents[0].Feed(n.t.Context(), places[0])
				equal(t, "after a gap", client.StatusCode(err), http.StatusGone)

				n.restart(func() { n.disk = disktest.New() })
				history()
				_, err = n.agents[0].Feed(n.t.Context(), places[1])
				equal(t, "in another history", client.StatusCode(err), http.StatusGone)
			})
		})
	}
}

func TestAPagerOutlastsADropAndARebuild(t *testing.T) {
	for name, last := range map[string]string{"its place is kept": "first", "its place expires": "last seen"} {
		t.Run(name, func(t *testing.T) {
			withPagedNode(t, stillOpen, func(n *pagedNode) {
				n.startPager()
				n.confirmAndResolve("old")
				n.want("+old -old")
				first := n.see("first", 0, 1)
				n.see(last, 0)
				n.want("+first")
				n.stop()
				n.see("noise", 0)
				n.say(0, resolve(first.ID))
				n.see("bug", 0, 1)
				n.see("more noise", 0)
				n.expire()
				n.restart(n.removeIndex)
				n.startPager()
				n.want("+bug -first")
			})
		})
	}
}
