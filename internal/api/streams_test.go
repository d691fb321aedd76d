package api

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/disk/disktest"
)

// soon ends a stream that would otherwise hang a failing test.
func soon(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	t.Cleanup(cancel)
	return ctx
}

func TestFeedResumesWithoutAGap(t *testing.T) {
	n := newTestNode(t)
	n.publish(n.ann, observe("before the feed", "v"))
	feed := must(n.ann.Feed(soon(t), ""))
	feed.Close() // before its first event

	first := n.publish(n.ann, observe("s", "v")).ID
	second := n.publish(n.bob, observe("s", "v")).ID
	both := n.publish(n.cat, derive("s", "v", first, second)).ID
	equal(t, "first", must(feed.Next()), client.FeedEvent{ID: first, Count: 1})
	feed.Close()

	restarted := n.restartOn(n.disk.Crash(nil))
	resumed := must(restarted.ann.Feed(soon(t), feed.LastEventID()))
	equal(t, "second", must(resumed.Next()), client.FeedEvent{ID: second, Count: 1})
	equal(t, "third", must(resumed.Next()), client.FeedEvent{ID: both, Count: 2})
	live := restarted.publish(restarted.ann, relay(both)).ID
	equal(t, "live", must(resumed.Next()), client.FeedEvent{ID: live, Count: 2})
}

func TestAnotherHistoryIsGone(t *testing.T) {
	n := newTestNode(t)
	feed := must(n.ann.Feed(soon(t), ""))
	watch := must(n.ann.Watch(soon(t), client.Threshold{MinCount: 1}, ""))
	old := n.disk.Crash(nil)
	n.publish(n.ann, observe("s", "v"))
	must(feed.Next())
	must(watch.Next())
	for _, fs := range []*disktest.FS{disktest.New(), old} {
		other := n.restartOn(fs)
		other.publish(other.bob, observe("t", "v"))
		other.publish(other.bob, observe("u", "v"))
		wantProblem(t, other.get("/v1/feed", lastEventID, feed.LastEventID()), 410, lastEventID)
		wantProblem(t, other.get("/v1/watch?min_count=1", lastEventID, watch.LastEventID()), 410, lastEventID)
	}
	wantProblem(t, n.get("/v1/feed", lastEventID, "nonsense"), 422, lastEventID)
}

func TestWatchReportsStandingReachingAndFalling(t *testing.T) {
	n := newTestNode(t)
	n.publish(n.ann, observe("standing", "v"))
	n.publish(n.cat, observe("standing", "v"))
	watch := must(n.ann.Watch(soon(t), client.Threshold{MinCount: 2}, ""))
	next := func(subject string, count int, fell bool) {
		t.Helper()
		if e := must(watch.Next()); e.Subject != subject || e.Count != count || e.Fell != fell {
			t.Fatalf("got %+v, want %q at %d", e, subject, count)
		}
	}
	watch.Close() // every step resumes
	next("standing", 2, false)

	n.publish(n.bob, relay(n.publish(n.ann, observe("echoed", "v")).ID))
	n.publish(n.ann, observe("two\nlines", "v"))
	n.publish(n.bob, observe("two\nlines", "v"))
	watch.Close()
	next("two\nlines", 2, false)

	must(n.ann.AddRecords(t.Context(), n.lab.RevokeAgent("bob")))
	watch.Close()
	next("two\nlines", 1, true)
}

func TestAStreamHoldsBackWhileCatchingUp(t *testing.T) {
	n := newTestNode(t)
	feed := must(n.ann.Feed(soon(t), ""))
	stale := must(n.ann.With(client.Stale()).Feed(soon(t), ""))
	n.mesh.catchingUp.Store(true)
	id := n.publish(n.bob, observe("s", "v")).ID
	equal(t, "what the node held", must(stale.Next()), client.FeedEvent{ID: id, Count: 1})

	must(n.ann.AddRecords(t.Context(), n.lab.RevokeAgent("bob"))) // what catching up brings
	n.mesh.catchingUp.Store(false)
	equal(t, "once caught up", must(feed.Next()), client.FeedEvent{ID: id, Count: 0})
}

// A node that reopens its store has a new mesh, and the old one is never ready again.
func TestAStreamEndsWithItsStore(t *testing.T) {
	for _, path := range []string{"/v1/feed", "/v1/watch?min_count=1"} {
		for _, catchingUp := range []bool{false, true} {
			n := newTestNode(t)
			request := must(http.NewRequestWithContext(soon(t), http.MethodGet, n.url+path, nil))
			request.Header.Set("Authorization", "Bearer "+n.keys["ann"].Token)
			reply := must(http.DefaultClient.Do(request))
			n.mesh.catchingUp.Store(catchingUp)
			equal(t, "closing", n.store.Close(), nil)
			_, err := io.ReadAll(reply.Body)
			equal(t, "the status", reply.StatusCode, http.StatusOK)
			equal(t, fmt.Sprintf("the end of %s, catching up: %v", path, catchingUp), errors.Join(err, reply.Body.Close()), nil)
		}
	}
}

func TestARevokedAgentsStreamEnds(t *testing.T) {
	n := newTestNode(t)
	feed := must(n.bob.Feed(soon(t), ""))
	must(n.ann.AddRecords(t.Context(), n.lab.RevokeAgent("bob")))
	n.publish(n.ann, observe("secret", "v"))
	if event, err := feed.Next(); err == nil {
		t.Fatalf("got %+v", event)
	}
	_, err := feed.Next()
	equal(t, "on resuming", client.StatusCode(err), 403)
}

func TestAWatchTakesItsOptionsAndSaysWhatItCovers(t *testing.T) {
	n := newTestNode(t)
	n.publish(n.ann, observe("lib/old", "bad"))
	watch := must(n.ann.Watch(t.Context(), client.Threshold{MinNodes: 1, Verdict: "BAD", Prefix: "lib/", FromNow: true, Changes: true}, ""))
	defer watch.Close()
	n.publish(n.ann, observe("lib/new", "fine"))
	n.publish(n.ann, observe("app/new", "bad"))
	first := n.publish(n.ann, observe("lib/new", "bad", client.Evidence{URI: "s3://1"}))
	want := func(count, ownEvidence int, fell bool) {
		t.Helper()
		e := must(watch.Next())
		if e.ID != first.Finding || e.Count != count || e.OwnEvidence != ownEvidence || e.Fell != fell || e.Connected != 2 || e.Roster != 3 || e.SyncedAt == nil {
			t.Errorf("got %+v, want a count of %d", e, count)
		}
	}
	want(1, 1, false)
	second := n.publish(n.bob, observe("lib/new", "bad", client.Evidence{URI: "s3://1"}))
	want(2, 1, false)
	must(n.bob.Retract(t.Context(), second.ID, ""))
	want(1, 1, false)
	must(n.ann.Retract(t.Context(), first.ID, ""))
	want(0, 0, true)
}
