package workload

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
)

// The event ids after one claim and after two.
const afterOne, afterTwo = "AQAAAAA", "AgAAAAA"

// slowNode holds two claims and one finding that stands. Its first stream says nothing more until a drain has asked three times where it should end.
type slowNode struct {
	lastWords string
	streams   atomic.Int32
	asked     chan struct{}
}

func (n *slowNode) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Header.Get("Accept") != "text/event-stream" {
		_, _ = fmt.Fprint(w, `{"findings":[{"id":"bug"}]}`)
		return
	}
	if number := n.streams.Add(1); number > 1 {
		if number == 4 {
			close(n.asked)
		}
		_, _ = fmt.Fprint(w, "id: "+afterTwo+"\n\n")
		return
	}
	say := func(text string) {
		_, _ = fmt.Fprint(w, text)
		_ = http.NewResponseController(w).Flush()
	}
	say("id: " + afterOne + "\n\n")
	select {
	case <-n.asked:
		say(n.lastWords)
	case <-r.Context().Done():
	}
	<-r.Context().Done()
}

func TestADrainWaitsUntilEachStreamHasCaughtUp(t *testing.T) {
	const bug, other = `data: {"id":"bug","count":2}` + "\n\n", `data: {"id":"other","count":2}` + "\n\n"
	const atTheEnd = "id: " + afterTwo + "\n"
	for _, c := range []struct {
		name      string
		config    Config
		lastWords string
		patience  time.Duration
		events    int
	}{
		{"a slow feed", Config{Feeds: 1}, atTheEnd + bug, time.Hour, 1},
		{"a slow watch", Config{Watches: 1}, bug, time.Hour, 1},
		{"a watch whose last word is wrong", Config{Watches: 1}, other + bug + atTheEnd + "\n", time.Hour, 2},
		{"a watch that passes a finding over", Config{Watches: 1}, atTheEnd + "\n", time.Hour, 0},
		{"a watch that is stuck", Config{Watches: 1}, "", time.Second, 0},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			path := filepath.Join(t.TempDir(), "history")
			recorder, err := history.Create(path)
			if err != nil {
				t.Fatal(err)
			}
			node := &slowNode{lastWords: c.lastWords, asked: make(chan struct{})}
			server := httptest.NewServer(node)
			defer server.Close()
			c.config.Nodes = []httpapi.Node{{API: server.URL, Agents: []httpapi.Agent{{}}}}
			f := followFeeds(c.config, false, recorder)
			f.silence, f.patience = 0, c.patience
			for f.lastMoved.Load() == 0 {
				time.Sleep(time.Millisecond)
			}
			f.drain(nil, func() bool { return true })
			if err := recorder.Close(); err != nil {
				t.Fatal(err)
			}
			if got := f.followers[0].feed; !got.Drained || got.First != c.events {
				t.Errorf("%d events were recorded, want %d; drained: %v", got.First, c.events, got.Drained)
			}
		})
	}
}
