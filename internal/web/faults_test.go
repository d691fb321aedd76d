package web_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
)

// behind puts a proxy before a node. It passes on the calls that answer reports it has not dealt with.
func behind(n *node, answer func(http.ResponseWriter, *http.Request) bool) *node {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !answer(w, r) {
			n.Config.Handler.ServeHTTP(w, r)
		}
	}))
	n.t.Cleanup(server.Close)
	return &node{Server: server, agents: n.agents}
}

const catchingUp = `{"type": "urn:echomem:catching-up", "detail": "this node is catching up"}`

// guestStatus is that of a node whose reads go to a peer, while it does some task.
func guestStatus(task client.Task) string {
	return `{"node": "n0042", "agent": "fuzzer-00", "state": "catching_up", "stand_in": "n0043", "connected": 0, "roster": 3, "claims": 0, "catch_up": {"task": "` + string(task) + `"}}`
}

func TestThePageWorksThroughAPeerDuringARebuild(t *testing.T) {
	n := startNode(t)
	n.raise("png", 1)
	b := signedIn(t, behind(n, func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/v1/status" && r.Header.Get("Prefer") == client.PreferBrief {
			http.Error(w, guestStatus(client.Rebuild), http.StatusOK)
		} else if r.URL.Path == "/v1/status" {
			http.Error(w, `{"detail": "the node is rebuilding its index"}`, http.StatusServiceUnavailable)
		}
		return r.URL.Path == "/v1/status"
	}))
	b.expect(".findings [data-label=Subject]", "png")
	b.expect("#node", "n0042 0 of 3 nodes")
}

func TestARefillingNodeWarnsOfItsAgentsAndFindsAShortId(t *testing.T) {
	n := startNode(t)
	n.observe(1, "before", "crashes", "")
	id := n.observe(1, "png", "crashes", "")
	n.observe(1, "after", "crashes", "")
	n.flush()
	b := signedIn(t, behind(n, func(w http.ResponseWriter, r *http.Request) bool {
		switch r.URL.Path {
		case "/v1/status":
			http.Error(w, guestStatus(client.Refill), http.StatusOK)
		case "/v1/ids":
			http.Error(w, catchingUp, http.StatusServiceUnavailable)
		default:
			return false
		}
		return true
	}))
	b.visit("#/agents")
	b.await("#unfinished", "may be too low")
	b.visit("#/?q=" + id.String()[:21])
	b.expect("main h1", "png")
}

func TestEveryPatchResultCanBeReached(t *testing.T) {
	n := startNode(t)
	seen := n.observe(1, "png", "crashes", "")
	for i := range 10 {
		n.sign(2, claim.Claim{Kind: claim.Observe, Subject: fmt.Sprint("patch ", i), Verdict: "fixes-it", About: []claim.ID{seen}})
	}
	n.flush()
	b := signedIn(t, n)
	b.visit(findingAddress("png", "crashes"))
	b.expect("[data-key=concerning] summary", "3 more findings")
	b.click("[data-key=concerning] summary")
	b.awaitTexts("[data-key=concerning] a .verdict", 10, func(got []string) bool { return strings.Count(strings.Join(got, " "), "fixes-it") == 10 })
	b.atBothWidths("patches")
}

func TestAFindingDoesNotWaitForThoseLikeIt(t *testing.T) {
	n := startNode(t)
	const freed = " a.c:1\nfreed by thread T0\n#0 in drop_name b.c:2"
	n.observe(1, "p double-free one", "reported", "#0 in one"+freed)
	n.observe(2, "p double-free two", "reported", "#0 in two"+freed)
	n.flush()
	var failing atomic.Bool
	release := make(chan struct{})
	b := signedIn(t, behind(n, func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path != "/v1/similar" {
			return false
		}
		select {
		case <-release:
		case <-r.Context().Done():
		}
		fails := failing.Load()
		if fails {
			http.Error(w, `{"detail": "it took too long"}`, http.StatusServiceUnavailable)
		}
		return fails
	}))
	b.visit(findingAddress("p double-free one", "reported"))
	b.await("[data-key=matches]", "Still looking")
	close(release)
	b.expect(".matches [data-label=Subject]", "p double-free two")
	failing.Store(true)
	b.await("[data-key=matches]", "could not look")
}

func TestLongNamesDoNotWidenTheTableOfLikeFindings(t *testing.T) {
	n := startNode(t)
	long := strings.Repeat("W", 150)
	freed := " a.c:1\nfreed by thread T0\n#0 in " + long + " b.c:2"
	n.observe(1, "p double-free one", "reported", "#0 in one"+freed)
	n.observe(2, "p double-free "+long, "reported", "#0 in two"+freed)
	n.flush()
	b := signedIn(t, n)
	b.visit(findingAddress("p double-free one", "reported"))
	b.await(".matches", "WWW")
	b.do(chromedp.EmulateViewport(1280, 990))
	if width := evaluate[float64](b, `document.querySelector(".matches").getBoundingClientRect().right`); width > 1280 {
		t.Errorf("the table ends at %v px", width)
	}
	b.atBothWidths("long-match")
}

func TestHeadingsAreTrueOfLinksCopiesAndJoinedBugs(t *testing.T) {
	n := startNode(t)
	const one, two = "p SEGV a.c copy_row < read_name", "p SEGV a.c copy_row < read_title"
	report := claim.Claim{Kind: claim.Observe, Subject: one, Verdict: "reported", Run: "scan-7"}
	n.sign(1, report)
	copied := n.sign(2, report)
	n.observe(3, two, "reported", "")
	n.join(one, two)
	n.flush()
	b := signedIn(t, n)
	b.visit(findingAddress(one, "reported"))
	b.expect(".eyebrow", "A joined bug, here under")
	b.click(".links a")
	b.await("#link", "This link holds.")
	b.expect("[data-key=matches]")
	b.visit("#/claim?id=" + copied.String())
	b.await("[data-key=lineage] h2", "rests on 1 origin. That has only a copy")
}
