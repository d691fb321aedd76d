package web_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

// A path lies between the browser and a node, and can fail as a network or a proxy does.
type path struct {
	stalled, down atomic.Bool
	lists         atomic.Int64
	// expired makes the node seem to have let its claims go.
	expired atomic.Bool
	// warned puts a warning in its status.
	warned atomic.Bool
}

// behindPath returns a copy of the node that is reached through a path.
func behindPath(n *node) (*node, *path) {
	p := new(path)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/findings" {
			p.lists.Add(1)
			for p.stalled.Load() && r.Context().Err() == nil {
				time.Sleep(10 * time.Millisecond)
			}
		}
		switch {
		case p.down.Load() && strings.HasPrefix(r.URL.Path, "/v1/"):
			http.Error(w, "<html>Bad Gateway", http.StatusBadGateway)
		case p.expired.Load() && strings.HasPrefix(r.URL.Path, "/v1/claims/"):
			http.Error(w, `{"detail": "id: that claim has expired"}`, http.StatusGone)
		case p.expired.Load() && r.URL.Path == "/v1/status":
			http.Error(w, `{"node": "n0042", "state": "ready", "connected": 1, "roster": 1, "claims": 0, "read_only": true, "horizon": "2031-05-01T00:00:00Z"}`, http.StatusOK)
		case p.warned.Load() && r.URL.Path == "/v1/status":
			http.Error(w, `{"node": "n0042", "connected": 1, "roster": 1, "claims": 0, "warnings": ["this node's clock is <b>2 days</b> slow"]}`, http.StatusOK)
		default:
			n.Config.Handler.ServeHTTP(w, r)
		}
	}))
	n.t.Cleanup(server.Close)
	return &node{Server: server, agents: n.agents}, p
}

func (b *tab) press(keys string) { b.t.Helper(); b.do(chromedp.KeyEvent(keys)) }
func (b *tab) back()             { b.t.Helper(); evaluate[any](b, "history.back() ?? 0") }

// expectFocus checks the start of the focused element's tag and text.
func (b *tab) expectFocus(want string) {
	b.t.Helper()
	if got := evaluate[string](b, "`${document.activeElement.tagName} ${document.activeElement.textContent}`"); !strings.HasPrefix(got, want) {
		b.t.Fatalf("the focus is on %.60q, want %q", got, want)
	}
}

// targets makes a list that is longer than the window, with target 00 at its top.
func (n *node) targets() {
	for i := range 40 {
		for agent := range 1 + (40-i)/4 {
			n.observe(agent, fmt.Sprintf("target %02d", i), "crashes", "")
		}
	}
	n.flush()
}

func (n *node) raise(subject string, count int) {
	for agent := range count {
		n.observe(agent, subject, "crashes", "")
	}
	n.flush()
}

func TestByKeyboardAloneWhileTheListChanges(t *testing.T) {
	n := startNode(t)
	n.targets()
	b := openPage(t, n)
	b.await("#sign-in:not([hidden])", "Token")
	b.press(n.agents[0].Token + "\r")
	b.await(".findings a", "target 39")
	b.expectFocus("H1 Findings")
	b.press(strings.Repeat("\t", 8+40)) // past the filters, to the last row
	b.await(".findings tr:last-child a:focus", "target")
	chosen := b.texts(":focus")[0]

	n.raise("newcomer", 15)
	b.await(".findings tr:first-child", "newcomer")
	b.expectFocus("A " + chosen)
	n.raise(chosen, 4)
	b.await(".findings tr:not(:last-child) a:focus", chosen)

	top := evaluate[float64](b, "scrollY")
	b.press("\r")
	b.await("h2", "Why the count is 4")
	b.expectFocus("H1 " + chosen)
	if title := evaluate[string](b, "document.title"); title != chosen+" · echomem" || evaluate[float64](b, "scrollY") != 0 {
		t.Errorf("the finding has the title %q, or is not at its top", title)
	}
	b.back()
	b.await("main[aria-busy=false] .findings a:focus", chosen)
	if now := evaluate[float64](b, "scrollY"); top == 0 || now != top {
		t.Errorf("Back scrolled to %v, want %v", now, top)
	}

	// A finding that leaves the list hands the focus to no other.
	for i := range 50 {
		n.raise(fmt.Sprint("flood ", i), 12)
	}
	b.await("h1:focus", "Findings")
}

func TestAStallIsShownAndSoonOver(t *testing.T) {
	n := startNode(t)
	n.targets()
	proxy, p := behindPath(n)
	b := signedIn(t, proxy)
	b.await(".findings a", "target 39")
	evaluate[any](b, "scrollTo(0, 9999) ?? 0")
	p.stalled.Store(true)
	b.await("#slow", "Anything below is old: it was read at")
	b.expect("#node .whole")
	if top := evaluate[float64](b, `scrollY > 0 ? document.querySelector("#slow").getBoundingClientRect().top : -1`); top < 0 {
		t.Errorf("the banner is out of sight, at %v", top)
	}
	b.screenshot("stalled")
	p.stalled.Store(false)
	b.expect("#notices .notice")

	// The view and the status are read at one pace, whatever an answer took.
	const reads = `performance.getEntriesByType("resource").filter((r) => r.name.endsWith("v1/status")).length`
	before := evaluate[int](b, reads)
	n.raise("newcomer", 15)
	b.await(".findings tr:first-child", "newcomer")
	if passed := evaluate[int](b, reads) - before; passed > 3 {
		t.Errorf("the list was read again only after %d readings of the status", passed)
	}
}

func TestWithTheNodeDown(t *testing.T) {
	n := startNode(t)
	n.story()
	proxy, p := behindPath(n)
	p.down.Store(true)
	b := openPage(t, proxy)
	b.enter("#sign-in input", "any-token")
	b.await("#refusal", "The node does not answer")
	b.expect("#sign-out:not([hidden])")

	p.down.Store(false)
	b.signIn(n.agents[0].Token)
	b.click(".findings a")
	b.await("h2", "Why the count is 3")
	p.down.Store(true)
	b.back()
	b.await("#unreachable", "Anything below is old")
	b.expect(".count", "3", "1")
	b.visit("#/?q=inflate")
	b.await("#problem", "once the node answers")
	p.down.Store(false)
	b.expect(".count", "3", "1")
	b.expect("#notices .notice")
}

func TestABadAddressIsExplainedInTheReadersWords(t *testing.T) {
	n := startNode(t)
	n.targets()
	proxy, p := behindPath(n)
	b := signedIn(t, proxy)
	b.await(".findings a", "target 39")
	b.visit("#/?min=abc")
	before := p.lists.Load()
	b.await("#problem", "The least count in this address must be a whole number")
	for address, want := range map[string]string{
		"#/?min=-1": "The least count", "#/?nodes=1e9": "The least number of nodes",
		"#/claim?id=xyz": "The id in this address is not whole", "#/finding?id=xyz": "The id in this address is not whole",
	} {
		b.visit(address)
		b.await("#problem", want)
	}
	if asked := p.lists.Load() - before; asked > 0 {
		t.Errorf("bad addresses made %d requests for the list", asked)
	}
	b.visit("#/?after=xyz")
	b.await("#problem", "Start again from its first page")
}

func TestWhatHasExpiredSaysSo(t *testing.T) {
	n := startNode(t)
	tip := n.story()
	proxy, p := behindPath(n)
	b := signedIn(t, proxy)
	b.await("footer", "whose token can also publish")
	p.expired.Store(true)
	b.await("footer", "read-only. Claims from before 2031-05-01 00:00:00 UTC may have expired")
	b.visit("#/claim?id=" + tip.String())
	b.await("main", "Expired That claim has expired.")
}
