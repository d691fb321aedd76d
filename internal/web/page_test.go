package web_test

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
)

func TestFilesNeedNoTokenAndDataDoes(t *testing.T) {
	n := startNode(t)
	tip := n.story()
	for path, want := range map[string]int{"/": 200, "/page/main.js": 200, "/v1/claims/" + tip.String() + "/lineage": 401} {
		response, err := http.Get(n.URL + path)
		check(t, err)
		body, err := io.ReadAll(response.Body)
		check(t, err)
		check(t, response.Body.Close())
		policy := response.Header.Get("Content-Security-Policy")
		if response.StatusCode != want || strings.Contains(string(body), "libinflate") || want == 200 && !strings.Contains(policy, "default-src 'none'") {
			t.Errorf("%s: %s, with policy %q", path, response.Status, policy)
		}
	}
}

func TestAnAnalystFollowsAFinding(t *testing.T) {
	n := startNode(t)
	tip := n.story()
	n.echo(n.observe(8, "authd: token compared in variable time", "exploitable", ""), 20)
	n.flush()

	b := openPage(t, n)
	b.enter("#sign-in input", "not-a-token")
	b.await("#refusal", "No agent on this node has that token")
	b.screenshot("sign-in")
	b.signIn(" " + n.agents[0].Token + " ")
	b.expect(".findings td:not([data-label='Last seen'], [data-label='Log scale'])",
		"3", "1", "1,021", overflow, "exploitable", "3",
		"1", "1", "40", "authd: token compared in variable time", "exploitable", "1",
		"1", "1", "7", overflow, "not-reachable", "1")
	b.screenshot("findings")

	n.observe(12, "authd: token compared in variable time", "exploitable", "")
	n.flush()
	b.expect(".count", "3", "2", "1")

	b.enter("#search input", "libinf")
	b.expect(".findings .verdict", "exploitable", "not-reachable")
	b.click(".findings a")
	b.expect(".rival", "exploitable 3 count 1 node 1,021 messages 3 cited", "not-reachable 1 count 1 node 7 messages 1 cited")
	b.await("h2", "1,018 of 1,021 messages added no origin")
	b.await(".shared", "crash://fuzz/7f3a91")
	b.await(".messages tr", "997 relays on this page 40 agents fuzzer-04, up to 3 hops back")
	b.screenshot("finding")
	b.click(".pager a")
	b.await("h2", "This claim rests on 3 independent origins")

	b.enter("#search input", tip.String())
	b.await(".eyebrow", "Derived by") // the view before it draws the same lineage
	b.await(".pill", "500 paths, up to 3 relays long")
	b.expect(".legend li", "fuzzer-04", "review-27", "symex-14")
	if colours := b.rootColours(); len(colours) != 3 || len(slices.Compact(colours)) != 3 {
		t.Errorf("three origins have the colours %q", colours)
	}
	b.screenshot("claim")
	b.click(".node.observe")
	b.await(".eyebrow", "Observed by review-27")

	for _, address := range evaluate[[]string](b, `performance.getEntriesByType("resource").map((r) => r.name)`) {
		if !strings.HasPrefix(address, n.URL+"/") || strings.Contains(address, n.agents[0].Token) {
			t.Errorf("the page fetched %s", address)
		}
	}
	b.click("#sign-out")
	b.expect("main", "")
}

func TestTheHighestCountsComeFirstHoweverOld(t *testing.T) {
	n := startNode(t)
	for i := range 400 {
		for agent := range 1 + 8/(i+1) + (400-i)/200 {
			n.observe(agent, fmt.Sprint("target ", i), "crashes", "")
		}
	}
	n.flush()
	b := signedIn(t, n)
	b.expect(".count", append([]string{"11", "6", "4", "4", "3", "3", "3", "3"}, slices.Repeat([]string{"2"}, 42)...)...)
	b.visit("#/?order=listed")
	b.expect(".findings tr:first-child a", "target 399")
	b.click(".pager a")
	b.expect(".findings tr:first-child a", "target 349")
}

func TestSearchTakesIDsAsTheyArePasted(t *testing.T) {
	n := startNode(t)
	hash := strings.Repeat("ab", 32)
	root := n.observe(1, hash, "malicious", "")
	n.flush()
	b := signedIn(t, n)
	for _, search := range []struct{ text, selector, want string }{
		{" " + strings.ToUpper(root.String()), ".eyebrow", "Observed by"},
		{hash, ".findings .verdict", "malicious"},
		{claim.FindingOf(hash, "malicious", "").String(), "h2", "Why the count is 1"},
		{"ABAB", ".findings .verdict", "malicious"},
		{`"` + root.String() + `"`, ".eyebrow", "Observed by"},
		{"`" + claim.FindingOf(hash, "malicious", "").String() + "`", "h2", "Why the count is 1"},
		{root.String()[:17] + "ffffffffffff", ".empty", "No finding on this node matches"},
	} {
		b.visit("#/")
		b.enter("#search input", search.text)
		b.await(search.selector, search.want)
	}
}

func TestANarrowWindowKeepsTheVerdictInSight(t *testing.T) {
	n := startNode(t)
	n.story()
	n.observe(1, "file:///"+strings.Repeat("folder", 20), "fixed-by:"+strings.Repeat("9f2c1e", 7), "")
	n.flush()
	b := signedIn(t, n)
	b.do(chromedp.EmulateViewport(390, 800))
	b.await(".findings .verdict", "fixed-by")
	b.screenshot("narrow")
	if evaluate[bool](b, `[...document.querySelectorAll(".findings .verdict")].some((e) => e.getBoundingClientRect().right > innerWidth)`) {
		t.Error("a verdict lies outside the window")
	}
}

func TestAnAgentsTextStaysText(t *testing.T) {
	const markup = `<img src=x onerror="window.ran=1"></script><b id=injected>&amp;?q=#/`
	n := startNode(t)
	root := n.observe(1, markup+"\u202egnp.exe", markup, markup+strings.Repeat("w", 60_000), "javascript:window.ran=1")
	n.observe(2, markup+"\u202egnp.exe", "", markup)
	tip := n.relay(3, root, 1)
	n.flush()
	b := signedIn(t, n)
	for _, step := range []func(){
		func() { b.enter("#search input", markup); b.await("h1", "<img src=x") },
		func() { b.click(".findings tr:last-child a"); b.await(".rival", markup) },
		func() { b.visit("#/claim?id=" + tip.String()); b.await(".evidence", "javascript:window.ran=1") },
	} {
		step()
		b.await("main", markup+`\u202egnp.exe`)
		if evaluate[bool](b, `"ran" in window || !!document.querySelector("#injected, main img, a:not([href^='#/'])")`) {
			t.Fatalf("text became markup or a link at %s", evaluate[string](b, "location.hash"))
		}
		if evaluate[bool](b, "document.documentElement.scrollWidth > innerWidth") {
			t.Errorf("text made the page too wide at %s", evaluate[string](b, "location.hash"))
		}
	}
	b.screenshot("hostile")
}

func TestThePageSaysWhatTheNodeCannotSee(t *testing.T) {
	n := startNode(t)
	n.story()
	n.peers.set(false, 1)
	b := signedIn(t, n)
	b.await("#catching-up", "This node is catching up")
	b.expect(".count")
	b.click("#show-stale")
	b.expect(".count", "3", "1")
	b.await("#catching-up", "counts may be too high or too low")
	b.screenshot("catching-up")

	n.peers.set(true, 310)
	b.await("#partial", "sees only part of the lab: 310 of 800 nodes")
	b.expect("#catching-up")
	n.peers.set(true, 800)
	b.expect("#notices .notice")

	n.Close()
	b.await("#unreachable", "The node does not answer. Anything below is old")
}

func TestOddClaims(t *testing.T) {
	n := startNode(t)
	absent := claim.MakeID(1, [32]byte{1})
	orphan := n.relay(1, absent, 1)
	tip := n.derive(1, "s", "v", n.observe(2, "s", "v", "a"), n.observe(2, "s", "v", "b"), n.observe(3, "s", "v", ""))
	n.flush()
	_, err := n.registry.Add(n.lab.RevokeAgent(n.agents[3].Name()))
	check(t, err)
	for id, want := range map[claim.ID]int{absent: http.StatusNotFound, orphan: http.StatusConflict} {
		if _, err := n.client().Lineage(t.Context(), id.String()); client.StatusCode(err) != want {
			t.Errorf("got %v, want status %d", err, want)
		}
	}

	b := signedIn(t, n)
	b.visit("#/claim?id=" + orphan.String())
	b.await(".notice", "This claim is pending")
	b.click(".notice a")
	b.await("#problem", "holds no claim with that id")
	b.visit("#/claim?id=" + tip.String())
	b.await("h2", "rests on 1 independent origin")
	b.await(".node", "observe, revoked")
	if colours := b.rootColours(); len(colours) != 2 || colours[0] != colours[1] {
		t.Errorf("one origin's two observations have the colours %q", colours)
	}
}

// A shape is a large lineage, with a text that its drawing must show.
type shape struct {
	name string
	tip  claim.ID
	text string
}

func largeShapes(n *node) []shape {
	root := n.observe(0, "s", "v", "")
	derived, rolling, wide := root, root, []claim.ID{}
	for i := range 10_000 {
		derived = n.derive(i, "s", "v", derived)
	}
	for i := range 1024 {
		wide = append(wide, n.observe(i, "s", "v", ""))
		rolling = n.derive(i, "s", "summary", rolling, wide[i])
	}
	defer n.flush()
	return []shape{
		{"echo", n.derive(1, "s", "v", n.echo(root, 500)...), "500 paths"},
		{"relays", n.relay(1, root, 10_000), "9,999 relays"},
		{"derivations", derived, "9,996 derivations"},
		{"rolling", rolling, "more claims, not drawn"},
		{"wide", n.derive(1, "s", "v", wide...), "more claims, not drawn"},
	}
}

func TestLargeLineagesAreDrawnSmall(t *testing.T) {
	n := startNode(t)
	b := signedIn(t, n)
	for _, s := range largeShapes(n) {
		b.visit("#/claim?id=" + s.tip.String())
		b.await(".pill", s.text)
		if cut := strings.Contains(s.text, "not drawn"); cut {
			// The rolling summary shows 24 origins before its cut, and 6 witnesses beyond.
			b.await(".cut", map[string]string{"rolling": "30", "wide": "40"}[s.name]+" of its origins")
			b.await("h2", "rests on 40 origins")
		} else if len(b.texts(".node")) > 5 || len(b.texts(".cut")) > 0 || len(b.rootColours()) != 1 {
			t.Errorf("%s is drawn as %q", s.name, b.texts(".node, .cut"))
		}
		b.screenshot(s.name)
	}
}

// BenchmarkLineage times from following a link to the drawing being in the page.
func BenchmarkLineage(b *testing.B) {
	n := startNode(b)
	page := signedIn(b, n)
	for _, s := range largeShapes(n) {
		b.Run(s.name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				page.visit(fmt.Sprintf("#/claim?id=%s&visit=%d", s.tip, i))
			}
		})
	}
}
