package importer

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"

	"tallowreach.example/echomem/client"
)

// crashIn is the item of a log whose top frame is given.
func crashIn(t *testing.T, pid int, top, namedRun string) Item {
	log := fmt.Sprintf("==%d==ERROR: AddressSanitizer: SEGV on unknown address 0x0\n#0 0x51 in %s\n#1 0x52 in main a.cc:30\n", pid, top)
	source, err := Open("log", strings.NewReader(log), Options{Project: "p", Run: namedRun})
	if err != nil {
		t.Fatal(err)
	}
	for item := range source.Items {
		return item
	}
	return Item{}
}

// A reportsNode lists observations, and their findings. One that is behind has none for a stale read, and all for one that waits.
type reportsNode struct {
	claims []client.Claim
	behind bool
}

func (n *reportsNode) add(item Item, function string) {
	r := item.observed
	subject := "p SEGV a.cc " + function + " < main"
	n.claims = append(n.claims, client.Claim{
		ID: fmt.Sprintf("%06d", len(n.claims)), Kind: r.Kind, Subject: subject, Finding: subject, Body: r.Body, Run: r.Run, Evidence: r.Evidence,
	})
}

func (n *reportsNode) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	query := r.URL.Query()
	var page struct {
		Findings []client.Finding `json:"findings"`
		Claims   []client.Claim   `json:"claims"`
		Next     string           `json:"next"`
	}
	from, _ := strconv.Atoi(query.Get("after"))
	listed := map[string]bool{}
	for i := from; i < len(n.claims) && page.Next == "" && (!n.behind || !query.Has("stale")); i++ {
		switch c := n.claims[i]; {
		case query.Has("prefix") && !listed[c.Finding]:
			page.Findings, listed[c.Finding] = append(page.Findings, client.Finding{ID: c.Finding, Subject: c.Subject}), true
		case c.Finding == query.Get("finding"):
			if page.Claims = append(page.Claims, c); len(page.Claims) == client.MaxLimit {
				page.Next = strconv.Itoa(i + 1)
			}
		}
	}
	_ = json.NewEncoder(w).Encode(page)
}

func (n *reportsNode) expect(t *testing.T, item Item, function string) {
	t.Helper()
	server := httptest.NewServer(n)
	defer server.Close()
	round := []Item{item}
	err := new(Import).joinTwins(t.Context(), client.New(server.URL, "token"), round)
	if want := "p SEGV a.cc " + function + " < main"; err != nil || round[0].observed.Subject != want {
		t.Errorf("got %q, want %q: %v", round[0].observed.Subject, want, err)
	}
}

func TestACopyFindsItsOriginal(t *testing.T) {
	for what, c := range map[string]struct {
		before   int
		namedRun string
		behind   bool
	}{"under a named run": {namedRun: "job-17"}, "past the first page": {before: client.MaxLimit}, "on a node that is catching up": {behind: true}} {
		t.Run(what, func(t *testing.T) {
			node := reportsNode{behind: c.behind}
			for pid := range c.before {
				node.add(crashIn(t, 10+pid, "png::peek() a.cc:3", ""), "png::peek")
			}
			node.add(crashIn(t, 1, "peek a.cc:6", c.namedRun), "png::peek")
			node.add(crashIn(t, 2, "gif::peek() a.cc:6", ""), "gif::peek")
			node.expect(t, crashIn(t, 1, "peek a.cc:6", ""), "png::peek")
			node.expect(t, crashIn(t, 3, "peek a.cc:6", ""), "gif::peek")
		})
	}
}

func TestAScopeIsFoundPastTheFirstPage(t *testing.T) {
	var node reportsNode
	for pid := range client.MaxLimit {
		node.add(crashIn(t, 10+pid, "get a.cc:3", ""), "get")
	}
	node.add(crashIn(t, 1, "(anonymous namespace)::Reader::get() a.cc:3", ""), "get")
	node.expect(t, crashIn(t, 2, "(anonymous namespace)::Writer::get() a.cc:6", ""), "Writer::get")
}

func TestACopyThatBeganAFindingDrawsNoOthersThere(t *testing.T) {
	var node reportsNode
	node.add(crashIn(t, 1, "png::peek() a.cc:3", ""), "png::peek")
	node.add(crashIn(t, 2, "peek a.cc:3", ""), "png::peek")
	node.add(crashIn(t, 2, "peek a.cc:3", ""), "peek")
	node.expect(t, crashIn(t, 3, "peek a.cc:4", ""), "png::peek")
}
