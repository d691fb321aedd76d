package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/tools/follow"
)

func TestAnEventWaitsForItsFlushButNotForEver(t *testing.T) {
	t.Parallel()
	n := newTestNode(t)
	n.publish(n.ann, observe("first", "v"))
	feed := must(n.ann.Feed(soon(t), ""))
	defer feed.Close()
	var publishing sync.WaitGroup
	defer publishing.Wait()
	mended := make(chan struct{})
	defer close(mended)
	n.disk.SetHook(func(op disktest.Op) error {
		if op.Kind == disktest.Sync {
			<-mended
		}
		return nil
	})
	began := time.Now()
	publishing.Go(func() { _, _ = n.ann.Publish(t.Context(), observe("second", "v")) })
	must(feed.Next())
	equal(t, "it waited", time.Since(began) >= longestFlush, true)
}

func TestAFeedResumesAfterAClaimThatHasExpiredUnlessItMissedOne(t *testing.T) {
	withPagedNode(t, confirmed, func(n *pagedNode) {
		placeAfter := func(subject string) string {
			n.see(subject, 0)
			feed := must(n.agents[0].Feed(n.t.Context(), ""))
			defer feed.Close()
			return feed.LastEventID()
		}
		behind, last := placeAfter("noise"), placeAfter("more noise")
		n.restart() // the index forgets places only up to a checkpoint
		kept := n.see("bug", 0)
		n.see("bug", 1)
		n.expire()
		feed := must(n.agents[0].Feed(n.t.Context(), last))
		defer feed.Close()
		equal(t, "the next claim", must(feed.Next()).ID, kept.ID)
		_, err := n.agents[0].Feed(n.t.Context(), behind)
		equal(t, "after a gap", client.StatusCode(err), http.StatusGone)

		feed.Close()
		n.restart(func() { n.disk = disktest.New() })
		n.see("other noise", 0)
		n.see("more other noise", 0)
		n.see("bug", 0, 1)
		n.expire()
		_, err = n.agents[0].Feed(n.t.Context(), last)
		equal(t, "in another history", client.StatusCode(err), http.StatusGone)
	})
}

func TestAListByIDHasOnlyWhatWasHeldAtItsFirstPage(t *testing.T) {
	withPagedNode(t, confirmed, func(n *pagedNode) {
		n.see("bug", 0, 1)
		first := must(n.agents[0].Claims(n.t.Context(), client.ClaimQuery{Limit: 1}))
		passed := n.say(0, dated(observe("backdated", "v"), time.Now().Add(-time.Hour)))
		n.say(1, relay(passed.ID))
		rest := must(n.agents[0].Claims(n.t.Context(), client.ClaimQuery{After: first.Next}))
		equal(t, "the other claims", len(rest.Claims), 1)
	})
}

func TestAFollowersFirstListOutlastsARebuild(t *testing.T) {
	withPagedNode(t, confirmed, func(n *pagedNode) {
		n.see("noise", 0)
		n.expire()
		const claims = 501
		for i := range claims {
			n.publish(n.agents[0], observe(fmt.Sprint(i), "v"))
		}
		printed, errAll := map[string]bool{}, errors.New("all are printed")
		err := follow.Follower{Node: n.agents[0], Waiting: func(error) {}, Flush: func() error { return nil }, Deliver: func(c client.Claim) error {
			if len(printed) == 0 {
				n.restart(n.removeIndex)
			}
			printed[c.ID] = true
			if len(printed) == claims {
				return errAll
			}
			return nil
		}}.Run(n.t.Context(), "")
		equal(t, "its end", err, errAll)
	})
}

func TestAFollowerThatStopsInABatchDoesNotNeedTheClaimsThatItDelivered(t *testing.T) {
	withPagedNode(t, confirmed, func(n *pagedNode) {
		errKilled := errors.New("it is killed")
		followUntil := func(subject string) (delivered string) {
			ctx, cancel := context.WithTimeout(n.t.Context(), time.Minute)
			defer cancel()
			err := follow.Follower{Node: n.agents[0], Waiting: func(error) {}, Flush: func() error { return nil }, Deliver: func(c client.Claim) error {
				if c.Subject == subject {
					return errKilled
				}
				delivered += c.Subject + " "
				return nil
			}}.Run(ctx, n.state)
			equal(t, "it ended with "+err.Error(), errors.Is(err, errKilled) || ctx.Err() != nil, true)
			return delivered
		}
		n.see("first", 0, 1)
		equal(t, "the first run", followUntil(""), "first first ")
		n.see("lone", 0)
		n.see("bug", 0, 1)
		equal(t, "the second", followUntil("bug"), "lone ")
		n.expire()
		equal(t, "the third", followUntil(""), "bug bug ")
	})
}

type caughtUp struct{}

func (caughtUp) Now() time.Time { return time.Now() }
func (caughtUp) InSync() bool   { return true }

// A position from before a record may not outlast a restart.
func TestAWatchIsToldItsPositionAtOnceAfterARecord(t *testing.T) {
	withPipedNode(t, func(t *testing.T, n *pipedNode) {
		next, began := n.events("/v1/watch?min_count=2&from=now"), time.Now()
		next()
		must(n.server.Registry.Add(n.lab.RevokeAgent("cat")))
		equal(t, "a position", strings.Contains(next()+next(), "id: "), true)
		equal(t, "before the heartbeat", time.Since(began) < heartbeat, true)
	})
}
