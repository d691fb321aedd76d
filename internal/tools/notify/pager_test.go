package notify

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
)

// A fakeNode has a fixed history, which it can be made to lack or to tell in part, as no real node can.
type fakeNode struct {
	name   string
	events []client.WatchEvent // of a watch from the start
	counts map[string]int      // of the findings that it holds
	open   bool                // its pagers go by the open count
}

func stands(id string, count int) client.WatchEvent {
	return client.WatchEvent{Finding: client.Finding{ID: id, Subject: "about " + id, Count: count, Claims: count}}
}

func (n *fakeNode) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if id, ok := strings.CutPrefix(r.URL.Path, "/v1/findings/"); ok {
		if _, held := n.counts[id]; !held {
			w.Header().Set(client.ConnectedHeader, "1/1")
			w.WriteHeader(http.StatusNotFound)
		}
		_ = json.NewEncoder(w).Encode(stands(id, n.counts[id]).Finding)
		return
	}
	if r.URL.Path == "/v1/status" {
		_, _ = fmt.Fprint(w, "{}")
		return
	}
	next := 0
	if cursor := r.Header.Get("Last-Event-ID"); cursor != "" {
		if _, err := fmt.Sscanf(cursor, n.name+"%d", &next); err != nil {
			w.WriteHeader(http.StatusGone)
			return
		}
	}
	_, _ = fmt.Fprintf(w, "id: %s%d\n\n", n.name, next)
	for ; next < len(n.events); next++ {
		data, _ := json.Marshal(n.events[next])
		_, _ = fmt.Fprintf(w, "id: %s%d\ndata: %s\n\n", n.name, next+1, data)
	}
	_ = http.NewResponseController(w).Flush()
	<-r.Context().Done()
}

var errRefused = errors.New("the receiver refused it")

// page runs a pager until it has made as many reports as are wanted. The receiver refuses one that is wanted with a "!".
func page(t *testing.T, node *fakeNode, path string, want ...string) {
	t.Helper()
	server := httptest.NewServer(node)
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var got []string
	err := Pager{
		Node: client.New(server.URL, ""), Threshold: client.Threshold{MinCount: 2, Open: node.open}, Limit: len(want),
		Waiting: func(err error) { t.Error(err) },
		Deliver: func(r Report) error {
			text := fmt.Sprintf("%d %s%s", r.Number, map[bool]string{false: "+", true: "-"}[r.Fell], strings.TrimPrefix(r.Subject, "about "))
			if want[len(got)] == text+"!" {
				got = append(got, text+"!")
				return errRefused
			}
			got = append(got, text)
			return nil
		},
	}.Run(ctx, path)
	if err != nil && !errors.Is(err, errRefused) || !slices.Equal(got, want) {
		t.Fatalf("reported %q, and not %q: %v", got, want, err)
	}
}

func TestAMoveReportsOnlyWhatRoseOrFellMeanwhile(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "state")
	first := &fakeNode{name: "A", events: []client.WatchEvent{stands("kept", 2), stands("fallen", 2)}}
	page(t, first, path, "1 +kept", "2 +fallen")
	reported := time.Now()
	page(t, &fakeNode{name: "B", events: []client.WatchEvent{stands("kept", 3), stands("new", 2)}, counts: map[string]int{"kept": 3, "fallen": 1}},
		path, "3 +new", "4 -fallen")
	if waited := time.Since(reported); waited < spreadTime*9/10 {
		t.Errorf("it trusted another node only %v after its last report", waited)
	}
	// Back on the first node, its old cursor would pass over the expiry of "new".
	first.events, first.counts = first.events[:1], map[string]int{"kept": 2}
	page(t, first, path, "5 -new")
}

func TestAnUnfinishedReportComesAgainWithItsNumber(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "state")
	node := &fakeNode{name: "A", events: []client.WatchEvent{stands("a", 2), stands("b", 2), stands("c", 2)}}
	page(t, node, path, "1 +a", "2 +b!")
	page(t, node, path, "2 +b!")
	page(t, node, path, "2 +b", "3 +c")
}

func TestAFileThatWasCutAnywhereLosesNoReport(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "state")
	node := &fakeNode{name: "A", events: []client.WatchEvent{stands("a", 2), stands("b", 2), stands("c", 2)}}
	all := []string{"1 +a", "2 +b", "3 +c"}
	page(t, node, path, all[:2]...)
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for size := strings.Index(string(content), "\n"); size <= len(content); size += 7 {
		if err := os.WriteFile(path, content[:size], 0o600); err != nil {
			t.Fatal(err)
		}
		done := strings.Count(string(content[:size]), "}\n{\"cursor\":\"A1\"}") + strings.Count(string(content[:size]), "}\n{\"cursor\":\"A2\"}")
		page(t, node, path, all[done:]...)
	}
}

func TestTwoPagersCannotShareAFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	first, _, err := openState(path, selection{})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = first.close() }()
	if _, _, err := openState(path, selection{}); err == nil || !strings.Contains(err.Error(), "another watch") {
		t.Errorf("the second got %v", err)
	}
}

func TestAPagerThatWasAwayReportsARegressionOnce(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "state")
	open := func(id string, resolvedAt time.Time) client.WatchEvent {
		e := stands(id, 2)
		e.OpenCount, e.ResolvedAt = 2, resolvedAt
		return e
	}
	page(t, &fakeNode{name: "A", events: []client.WatchEvent{stands("kept", 2), stands("back", 2), stands("fixed", 2)}}, path, "1 +kept", "2 +back", "3 +fixed")
	// It takes up the open count with the same file. A finding that goes unnamed here has an open count of 0.
	back := open("back", time.Unix(1_800_000_000, 0))
	page(t, &fakeNode{name: "A", open: true, events: []client.WatchEvent{open("kept", time.Time{}), back, back}, counts: map[string]int{"fixed": 2}},
		path, "4 +back", "5 -fixed")
}

func TestTheFilesOfEarlierReleasesKeepTheirMemory(t *testing.T) {
	t.Parallel()
	const start = `{"format":"echomem-watch","version":1,"selection":{"min_count":2},"reports":7,`
	versioned := func(id string, steps int) client.WatchEvent {
		e, clock := stands(id, 2), time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)
		e.Version = client.Version{Steps: steps, Earliest: clock, Latest: clock}
		return e
	}
	for name, content := range map[string]string{
		"with counts": `"standing":{"kept":{"subject":"kept","count":2},"lost":{"subject":"lost","count":2}}}`,
		"with statements": `"standing":{"kept":{"subject":"kept","count":2,"statements":2,"last_at":"2026-01-01T00:00:00Z"},"lost":{"subject":"lost","count":2,"statements":2}},` +
			`"fallen":{"back":{"subject":"back","count":1,"statements":3,"watched":true},"retracted":{"subject":"retracted","count":1,"statements":3,"last_at":"2026-01-01T00:00:00Z"}}}`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path := filepath.Join(t.TempDir(), "state")
			if err := os.WriteFile(path, []byte(start+content+"\n"), 0o600); err != nil {
				t.Fatal(err)
			}
			node := &fakeNode{name: "A", events: []client.WatchEvent{versioned("kept", 2), versioned("back", 4)}, counts: map[string]int{"kept": 2}}
			if strings.Contains(content, "retracted") {
				node.events = slices.Insert(node.events, 0, versioned("retracted", 2))
			}
			page(t, node, path, "8 +back", "9 -lost")
		})
	}
}
