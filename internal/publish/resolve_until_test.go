package publish

import (
	"fmt"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
)

// Bob's log is a copy while Ann's stands, and then has the date of hers.
func TestAResolveListsNoSightingFromAfterItsFix(t *testing.T) {
	sightings := map[string]func(n *datingNode, run string) Draft{
		"log": func(_ *datingNode, run string) Draft { return in(0, logOf(run)) },
		"conclusion": func(n *datingNode, run string) Draft {
			return in(0, conclusionOf(n.say(n.bob, in(0, crashOf(run)))))
		},
	}
	for name, later := range sightings {
		withDatingNode(t, func(n *datingNode) {
			n.say(n.ann, in(0, crashOf("1")))
			first, fixed := n.say(n.ann, in(0, logOf("1"))), time.Now()
			time.Sleep(time.Minute)
			n.say(n.bob, later(n, "1"))
			n.say(n.bob, dated(fixed, resolveOf(first)))
			n.want("after the resolve", 1, 0)
			n.revoke("a")
			n.want(fmt.Sprint("with only the later ", name), 1, 1)
		})
	}
}

func TestAResolveClosesALaterConclusionFromOlderSightings(t *testing.T) {
	for _, runs := range [][]string{{""}, {"1"}, {"", ""}, {"1", ""}, {"1", "2"}} {
		withDatingNode(t, func(n *datingNode) {
			var roots []claim.ID
			for _, run := range runs {
				roots = append(roots, n.say(n.ann, in(0, crashOf(run))))
			}
			fixed := time.Now()
			time.Sleep(time.Minute)
			n.say(n.bob, dated(fixed, resolveOf(n.say(n.ann, in(0, conclusionOf(roots...))))))
			n.want(fmt.Sprint("with the runs ", runs), 1, 0)
		})
	}
}
