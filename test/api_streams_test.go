//go:build linux

package test

import (
	"net/http"
	"strings"
	"testing"

	"tallowreach.example/echomem/test/httpapi"
)

func TestFeed(t *testing.T) {
	l, agents := oneNode(t)
	a := agents[0]
	old := a.publish(observation("before the feed opened"))
	l.Stop(0)
	putBack := l.Copy(0)
	l.Start(0)
	l.AwaitReady(0)

	feed := a.stream(http.StatusOK, "/v1/feed", "")
	same(t, "content type", strings.HasPrefix(feed.Header.Get("Content-Type"), "text/event-stream"), true)
	a.publishAs(httpapi.Pending, relayOf(inventedID(1)))
	root := agents[1].publish(observation("x"))
	merge := a.publish(derivation("y", old.ID, root.ID))
	for _, want := range []httpapi.Claim{root, merge} {
		got := next[httpapi.Claim](t, feed)
		same(t, "event", []any{got.ID, got.Count}, []any{want.ID, want.Count})
	}
	feed.Close()

	missed := a.observeMany("missed", 1500)
	l.Kill(0)
	l.Start(0)
	l.AwaitReady(0)
	missed = append(missed, a.publish(observation("after the crash")).ID)
	feed = a.stream(http.StatusOK, "/v1/feed", feed.LastID)
	var got []string
	for range missed {
		got = append(got, next[httpapi.Claim](t, feed).ID)
	}
	same(t, "resumed events", sorted(got...), sorted(missed...))

	// The store grows past the old position again, with other claims.
	for _, lose := range []func(){putBack, func() { l.Wipe(0) }} {
		l.Stop(0)
		lose()
		l.Start(0)
		l.Found(0, "--again")
		l.AwaitReady(0)
		a.stream(http.StatusGone, "/v1/feed", feed.LastID)
		a.observeMany("other", 2000)
		a.stream(http.StatusGone, "/v1/feed", feed.LastID)
	}
}

func TestWatch(t *testing.T) {
	l, agents := oneNode(t)
	a := agents[0]
	twice := func(subject string) (finding string) {
		a.publish(observation(subject))
		return agents[1].publish(observation(subject)).Finding
	}
	wantEvent := func(s *httpapi.Stream, what, id string, count, cited int) {
		t.Helper()
		f := next[httpapi.Finding](t, s)
		same(t, what, []any{f.ID, f.Count, f.Cited}, []any{id, count, cited})
	}
	standing := twice("standing")
	watch, byCited := a.stream(http.StatusOK, "/v1/watch?min_count=2", ""), a.stream(http.StatusOK, "/v1/watch?min_cited=3", "")
	wantEvent(watch, "stands at the threshold", standing, 2, 2)

	rumour := a.publish(observation("rumour"))
	a.publish(observation("rumour"))
	agents[1].publish(relayOf(rumour.ID))
	agents[1].publish(derivation("rumour", agents[2].publish(observation("p")).ID, agents[3].publish(observation("q")).ID))
	wantEvent(byCited, "reaches min_cited", rumour.Finding, 1, 3)
	agents[2].publish(observation("standing")) // already reported
	reaching := twice("reaching")
	wantEvent(watch, "reaches the threshold, and nothing before it does", reaching, 2, 2)
	watch.Close()

	missed := twice("missed")
	l.Kill(0)
	l.Start(0)
	l.AwaitReady(0)
	watch = a.stream(http.StatusOK, "/v1/watch?min_count=2", watch.LastID)
	wantEvent(watch, "resumed", missed, 2, 2)

	l.Stop(0)
	l.Wipe(0)
	l.Start(0)
	l.Found(0, "--again")
	l.AwaitReady(0)
	a.observeMany("other", 100)
	a.stream(http.StatusGone, "/v1/watch?min_count=2", watch.LastID)
}

// A stream that is cut among the findings that already stand must go on with the rest of them.
func TestWatchResumesAmongStandingFindings(t *testing.T) {
	_, agents := oneNode(t)
	const n = 2500
	agents[0].observeMany("s", n)
	agents[1].observeMany("s", n)
	seen, lastID := map[string]bool{}, ""
	for range 5 {
		watch := agents[0].stream(http.StatusOK, "/v1/watch?min_count=2", lastID)
		for range n / 5 {
			seen[next[httpapi.Finding](t, watch).ID] = true
		}
		lastID = watch.LastID
		watch.Close()
	}
	same(t, "distinct findings", len(seen), n)
}
