package notify

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tallowreach.example/echomem/client"
)

// The rule itself is tested on a real store, in package api. These tests are of the file, and of nodes that answer badly.

// A fakeNode has a fixed history. It is the pager's transport.
type fakeNode struct {
	name string
	// events has the findings that a watch from the start names. Those stand, and no others.
	events []string
	// roundTrip is how long each answer takes, and refused has the status that some findings get in place of one.
	roundTrip time.Duration
	refused   map[string]int
	questions int
}

func (n *fakeNode) standing(id string) client.WatchEvent {
	if !slices.Contains(n.events, id) {
		return client.WatchEvent{Finding: client.Finding{ID: id}, Fell: true}
	}
	return client.WatchEvent{Finding: client.Finding{ID: id, Subject: id, Count: 2}}
}

func (n *fakeNode) RoundTrip(r *http.Request) (*http.Response, error) {
	time.Sleep(n.roundTrip)
	w := httptest.NewRecorder()
	if r.URL.Path != "/v1/watch" {
		id := strings.Split(r.URL.Path, "/")[3]
		if n.questions++; n.refused[id] != 0 {
			w.WriteHeader(n.refused[id])
		}
		_ = json.NewEncoder(w).Encode(client.Standing{WatchEvent: n.standing(id), Leader: id, Majority: true})
		return w.Result(), nil
	}
	next := 0
	if after := r.Header.Get("Last-Event-ID"); after != "" {
		if _, err := fmt.Sscanf(after, n.name+"%d", &next); err != nil {
			w.WriteHeader(http.StatusGone)
			return w.Result(), nil
		}
	}
	_, _ = fmt.Fprintf(w, "id: %s%d\n\n", n.name, next)
	for ; next < len(n.events); next++ {
		data, _ := json.Marshal(n.standing(n.events[next]))
		_, _ = fmt.Fprintf(w, "id: %s%d\ndata: %s\n\n", n.name, next+1, data)
	}
	_, _ = fmt.Fprint(w, "data: {\"hint\":\"named\"}\n\n")
	rest, end := io.Pipe()
	context.AfterFunc(r.Context(), func() { _ = end.Close() })
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(io.MultiReader(w.Body, rest))}, nil
}

var errRefused = errors.New("the receiver refused it")

// page runs a pager for a minute, and returns the keys of its reports. The receiver refuses one that is wanted with a "!", which ends the run.
func page(t *testing.T, node *fakeNode, path string, want ...string) (keys []string) {
	t.Helper()
	return pageAt(t, client.Threshold{MinCount: 2}, node, path, want...)
}

func pageAt(t *testing.T, threshold client.Threshold, node http.RoundTripper, path string, want ...string) (keys []string) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var got []string
		err := Pager{
			Node:      client.New("http://node", "", client.HTTPClient(&http.Client{Transport: node}), client.RetryFor(0)),
			Threshold: threshold, Waiting: func(error) {},
			Deliver: func(r Report) error {
				text := fmt.Sprintf("%d %s%s", r.Number, map[bool]string{false: "+", true: "-"}[r.Fell], r.Subject)
				keys = append(keys, r.Key)
				if slices.Contains(want, text+"!") {
					got = append(got, text+"!")
					return errRefused
				}
				got = append(got, text)
				return nil
			},
		}.Run(ctx, path)
		if ended := errors.Is(err, errRefused) || ctx.Err() != nil; !ended || !slices.Equal(got, want) {
			t.Errorf("reported %q, and not %q: %v", got, want, err)
		}
		cancel()
		time.Sleep(time.Second) // for its watch to end
	})
	return keys
}

func TestAMoveReportsOnlyWhatRoseOrFellMeanwhile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	page(t, &fakeNode{name: "A", events: []string{"kept", "fallen"}}, path, "1 +kept", "2 +fallen")
	page(t, &fakeNode{name: "B", events: []string{"kept", "new"}}, path, "3 +new", "4 -fallen")
	// Back on the first node, its old place would pass over the expiry of "new".
	page(t, &fakeNode{name: "A", events: []string{"kept"}}, path, "5 -new")
}

func TestANodeThatKnowsThePlaceButNotALaterReportCorrectsIt(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	page(t, &fakeNode{name: "A", events: []string{"a"}}, path, "1 +a")
	page(t, &fakeNode{name: "A", events: []string{"a", "lost"}}, path, "2 +lost!")
	page(t, &fakeNode{name: "A", events: []string{"a"}}, path, "2 +lost", "3 -lost")
}

func TestAnUnfinishedReportComesAgainWithItsNumberAndKey(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	node := &fakeNode{name: "A", events: []string{"a", "b", "c"}}
	first := page(t, node, path, "1 +a", "2 +b!")
	page(t, node, path, "2 +b!")
	if again := page(t, node, path, "2 +b", "3 +c"); again[0] != first[1] {
		t.Errorf("its key was %s, and is %s", first[1], again[0])
	}
	if other := page(t, node, path+"2", "1 +a!"); other[0] == first[0] {
		t.Error("two files have one key")
	}
}

func TestAFileThatWasCutAnywhereLosesNoReport(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	node := &fakeNode{name: "A", events: []string{"a", "b", "c"}}
	all := []string{"1 +a", "2 +b", "3 +c"}
	page(t, node, path, all...)
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for size := strings.Index(string(content), "\n"); size <= len(content); size += 7 {
		if err := os.WriteFile(path, content[:size], 0o600); err != nil {
			t.Fatal(err)
		}
		page(t, node, path, all[strings.Count(string(content[:size]), "}\n{}"):]...)
	}
}

func TestAStartOnADistantNodeAsksOnlyAfterWhatDiffers(t *testing.T) {
	path, node := filepath.Join(t.TempDir(), "state"), &fakeNode{name: "A"}
	var want []string
	for i := range 500 {
		node.events, want = append(node.events, fmt.Sprint("f", i)), append(want, fmt.Sprintf("%d +f%d", i+1, i))
	}
	page(t, &fakeNode{name: "B", events: node.events[:300]}, path, want[:300]...)
	node.roundTrip = 100 * time.Millisecond
	if page(t, node, path, want[300:]...); node.questions != 200 {
		t.Errorf("it asked %d questions for 200 reports", node.questions)
	}
}

func TestAQuestionWithNoAnswerIsNoFallAndHoldsUpNoOther(t *testing.T) {
	for _, status := range []int{http.StatusNotFound, http.StatusServiceUnavailable} {
		path := filepath.Join(t.TempDir(), "state")
		page(t, &fakeNode{name: "A", events: []string{"old"}}, path, "1 +old")
		node := &fakeNode{name: "B", events: []string{"slow", "new"}, refused: map[string]int{"old": status, "slow": status}}
		page(t, node, path, "2 +new")
		node.refused = nil
		page(t, node, path, "3 +slow", "4 -old")
	}
}

func TestTwoPagersCannotShareAFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	first, _, err := openState(path, selection{})
	if err = errors.Join(err, os.Symlink(path, path+"-link")); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = first.close() }()
	for _, name := range []string{path, path + "-link"} {
		if _, _, err := openState(name, selection{}); err == nil || !strings.Contains(err.Error(), "another watch") {
			t.Errorf("the second got %v", err)
		}
	}
}

func TestAStateThatIsALinkIsKeptInItsTarget(t *testing.T) {
	target, link := filepath.Join(t.TempDir(), "state"), filepath.Join(t.TempDir(), "link")
	if err := os.Symlink(target, link); err != nil {
		t.Fatal(err)
	}
	page(t, &fakeNode{name: "A", events: []string{"a"}}, link, "1 +a")
	page(t, &fakeNode{name: "A", events: []string{"a", "b"}}, link, "2 +b")
	page(t, &fakeNode{name: "A", events: []string{"a", "b", "c"}}, target, "3 +c")
}

func TestTheFilesOfEarlierReleasesKeepTheirMemory(t *testing.T) {
	const start = `{"format":"echomem-watch","version":1,"selection":{"min_count":2},"reports":7,`
	for name, content := range map[string]string{
		"with counts": `"standing":{"kept":{"subject":"kept","count":2},"lost":{"subject":"lost","count":2}}}`,
		"with statements": `"standing":{"kept":{"subject":"kept","count":2,"statements":2,"last_at":"2026-01-01T00:00:00Z"},"lost":{"subject":"lost","count":2,"statements":2}},` +
			`"fallen":{"back":{"subject":"back","count":1,"statements":3,"watched":true}}}`,
		"with a place and a group": `"digests":true,"cursor":"A2","standing":{"kept":{"subject":"kept","count":2,"members":2,"in_step":true},"lost":{"subject":"lost","count":2}}}` +
			"\n" + `{"place":"~A2","stand_ins":{"kept":["kept","other"]}}`,
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "state")
			if err := os.WriteFile(path, []byte(start+content+"\n"), 0o600); err != nil {
				t.Fatal(err)
			}
			page(t, &fakeNode{name: "A", events: []string{"kept", "back"}}, path, "8 +back", "9 -lost")
		})
	}
}

// A splitNode has one bug, with the sightings that it holds. Each is open or closed.
type splitNode struct {
	fakeNode
	isOpen     map[string]bool
	resolvedAt time.Time
	majority   bool
}

func (n *splitNode) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == "/v1/watch" {
		return n.fakeNode.RoundTrip(r)
	}
	now := client.Standing{WatchEvent: n.standing("bug"), Leader: "bug", Majority: n.majority}
	now.ResolvedAt, now.Version.Steps = n.resolvedAt, len(n.isOpen)
	for id, open := range n.isOpen {
		remembered := strings.Contains(r.URL.Query().Get("sightings"), id)
		switch {
		case open && remembered:
			now.Open++
		case remembered:
			now.Closed++
		}
		if open {
			now.Sightings = append(now.Sightings, id)
		}
	}
	w := httptest.NewRecorder()
	_ = json.NewEncoder(w).Encode(now)
	return w.Result(), nil
}

func TestAMoveAcrossASplitDoesNotPageARegressionTwice(t *testing.T) {
	path, fixedAt := filepath.Join(t.TempDir(), "state"), time.Unix(1000, 0)
	on := func(name string, node splitNode, want ...string) {
		node.name, node.events = name, []string{"bug"}
		pageAt(t, client.Threshold{MinCount: 2, Open: true}, &node, path, want...)
	}
	before := splitNode{isOpen: map[string]bool{"first": true}}
	after := splitNode{isOpen: map[string]bool{"first": false, "second": true}, resolvedAt: fixedAt}
	on("A", before, "1 +bug")
	on("B", after, "2 -bug", "3 +bug")
	on("C", before)
	after.majority = true
	on("D", after)
	after.isOpen, after.resolvedAt = map[string]bool{"first": false, "second": false, "third": true}, fixedAt.Add(time.Hour)
	on("E", after, "4 -bug", "5 +bug")
}

// A sideNode has one bug, as one side of a split knows it.
type sideNode struct {
	fakeNode
	// steps counts the bug's claims, by the node on which they were signed.
	steps    map[string]int
	majority func() bool
	// finding has the bug's times.
	finding client.Finding
}

func (n *sideNode) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == "/v1/watch" {
		return n.fakeNode.RoundTrip(r)
	}
	now := client.Standing{WatchEvent: n.standing("bug"), Leader: "bug", Majority: n.majority()}
	now.Subject, now.Version.ByNode = "bug", map[string]client.Share{}
	now.FirstAt, now.LastAt, now.ResolvedAt = n.finding.FirstAt, n.finding.LastAt, n.finding.ResolvedAt
	for node, steps := range n.steps {
		now.Version.ByNode[node] = client.Share{Steps: steps}
	}
	w := httptest.NewRecorder()
	_ = json.NewEncoder(w).Encode(now)
	return w.Result(), nil
}

func inTouch() bool { return true }
func cutOff() bool  { return false }

func TestANodeThatIsCutOffUndoesAFallOnlyByNews(t *testing.T) {
	asked := 0
	healsLater := func() bool { asked++; return asked > 10 }
	for name, c := range map[string]struct {
		steps    map[string]int
		majority func() bool
		want     []string
	}{
		"it lacks the resolve":             {map[string]int{"a": 1, "b": 1}, cutOff, nil},
		"it has a new sighting too":        {map[string]int{"a": 1, "b": 1, "c": 1}, cutOff, []string{"3 +bug"}},
		"it lacks nothing":                 {map[string]int{"a": 2, "b": 1}, cutOff, []string{"3 +bug"}},
		"the bug still stands at the heal": {map[string]int{"a": 1, "b": 1}, healsLater, []string{"3 +bug"}},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "state")
			on := func(name string, node sideNode, want ...string) {
				node.name = name
				pageAt(t, client.Threshold{MinCount: 2}, &node, path, want...)
			}
			stands := fakeNode{events: []string{"bug"}}
			on("A", sideNode{fakeNode: stands, majority: inTouch}, "1 +bug")
			on("B", sideNode{steps: map[string]int{"a": 2, "b": 1}, majority: inTouch}, "2 -bug")
			on("C", sideNode{majority: inTouch}) // which rewrites the file
			on("D", sideNode{fakeNode: stands, steps: c.steps, majority: c.majority}, c.want...)
		})
	}
}

func TestAFileWithNoSightingsShowsARegressionOnlyIfTheResolveMayHaveClosedThem(t *testing.T) {
	const start, bug = `{"format":"echomem-watch","version":1,"selection":{"min_count":2,"open":true},`, `"subject":"bug","count":2,"last_at":"2026-01-01T12:00:00Z"`
	t.Run("in the first line", func(t *testing.T) { checkRegressions(t, start+`"reports":1,"standing":{"bug":{`+bug+"}}}\n") })
	t.Run("in a later line", func(t *testing.T) {
		checkRegressions(t, start+`"standing":{}}`+"\n"+`{"begin":{"id":"bug","report":1,`+bug+"}}\n{}\n")
	})
}

func checkRegressions(t *testing.T, state string) {
	hour := func(h int) time.Time { return time.Date(2026, 1, 1, h, 0, 0, 0, time.UTC) }
	regression := []string{"2 -bug", "3 +bug"}
	for name, c := range map[string]struct {
		resolved, last int
		want           []string
	}{
		"a fix from before all":      {9, 12, nil},
		"the same, and a sighting":   {9, 14, nil},
		"a fix between sightings":    {11, 12, nil},
		"the same, and one since":    {11, 14, regression},
		"a later fix":                {13, 14, regression},
		"the same, and an older run": {13, 12, regression},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "state")
			if err := os.WriteFile(path, []byte(state), 0o600); err != nil {
				t.Fatal(err)
			}
			node := &sideNode{fakeNode: fakeNode{name: "A", events: []string{"bug"}}, majority: inTouch}
			node.finding = client.Finding{FirstAt: hour(10), LastAt: hour(c.last), ResolvedAt: hour(c.resolved)}
			pageAt(t, client.Threshold{MinCount: 2, Open: true}, node, path, c.want...)
		})
	}
}
