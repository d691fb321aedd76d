package web_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"tallowreach.example/echomem/claim"
)

func (b *tab) expectNowhere(text string) {
	b.t.Helper()
	if strings.Contains(evaluate[string](b, "document.documentElement.outerHTML"), text) {
		b.t.Errorf("%s holds %q", evaluate[string](b, "location.hash"), text)
	}
}

func TestTextThatMayHaveBeenWithheldMeanwhileIsNotShownAgain(t *testing.T) {
	n := startNode(t)
	leak := n.observe(1, "config.py:3", "", "hunter2", "hunter2")
	n.observe(2, "config.py:3", "", "hunter2", "hunter2")
	n.retract(3, n.observe(3, "config.py:3", "", "hunter2"), "not hunter2")
	n.flush()
	proxy, p := behindPath(n)
	b := signedIn(t, proxy)
	for _, address := range []string{"#/?min=1", "#/finding?id=" + claim.FindingOf("config.py:3", "", "hunter2").String(), "#/claim?id=" + leak.String()} {
		p.down.Store(false)
		b.visit(address)
		b.await("main", "hunter2")
		b.visit("#/agents")
		p.down.Store(true)
		b.back()
		b.await("main[data-address='"+address+"']", "config.py:3")
		b.expectNowhere("hunter2")

		// The same goes for a tab that was hidden, or that left the site.
		p.down.Store(false)
		b.await("main", "hunter2")
		p.down.Store(true)
		b.await("#unreachable", "")
		evaluate[bool](b, `document.dispatchEvent(new Event("visibilitychange"))`)
		b.expectNowhere("hunter2")
	}
}

// A browser tells of a new address some time after it has changed, and an answer can come in between.
func TestALateAnswerIsNotShownUnderTheNextAddress(t *testing.T) {
	b := signedIn(t, startNode(t))
	shown := evaluate[string](b, `new Promise((done) => {
		const real = window.fetch;
		window.fetch = async (address, options) => {
			const reply = await real(address, options);
			if (!address.startsWith("v1/agents")) return reply;
			const body = await reply.json();
			history.pushState(null, "", "#/nodes"); // of which no event tells
			setTimeout(() => done(document.querySelector("main").dataset.address));
			return Object.assign(reply, { json: () => body });
		};
		location.hash = "#/agents";
	})`)
	if shown != "#/" {
		t.Errorf("the page shows %q as the view of %s", b.texts("main h1"), shown)
	}
}

func TestBackFocusesTheVeryLinkThatWasFollowed(t *testing.T) {
	n := startNode(t)
	n.observe(1, "s", "v", "")
	n.flush()
	b := signedIn(t, n)
	b.visit(findingAddress("s", "v"))
	for _, link := range []string{".messages a.id", ".witnesses a.id"} {
		b.click(chromedp.CSS(link))
		b.await(".eyebrow", "Observed by")
		b.back()
		b.await("main[aria-busy=false] "+link+":focus", "")
	}
}

func TestAFilterLeavesTheSearchAndTheFocusAlone(t *testing.T) {
	n := startNode(t)
	n.story()
	n.observe(1, "other", "exploitable", "")
	n.flush()
	b := signedIn(t, n)
	b.expect(".count", "3", "1", "1")
	b.do(chromedp.SendKeys(chromedp.CSS(".filters input"), "exploitable"))
	b.click("#search input") // which applies the filter
	b.expect(".count", "3", "1")
	b.expectFocus("INPUT")
	b.press("inflate")
	b.do(chromedp.SendKeys(chromedp.CSS("select[name=min]"), "1"))
	b.expect(".count", "3")
	b.expectFocus("SELECT")
	if typed := evaluate[string](b, `document.querySelector("#search input").value`); typed != "inflate" {
		t.Errorf("the search box holds %q", typed)
	}
}

func TestIDsWithPunctuationOrCutShort(t *testing.T) {
	n := startNode(t)
	id := n.observe(1, "s", "v", "").String()
	n.flush()
	b := signedIn(t, n)
	for text, want := range map[string]string{
		"(" + id + ")": "Observed by", "[" + id[:21] + "]:": "Observed by", "<" + claim.FindingOf("s", "v", "").String() + ">;": "The only finding",
	} {
		b.visit("#/")
		b.enter("#search input", text)
		b.await(".eyebrow", want)
	}
	for _, address := range []string{"#/claim", "#/claim?id=", "#/finding?i", "#/finding?id=..", "#/claim?id=" + id[:9]} {
		b.visit(address)
		b.await("#problem", "The id in this address is not whole")
		b.expect("#notices .notice")
	}
}

func TestAnExpiredFindingAndShortIDSaySo(t *testing.T) {
	n := startNode(t)
	proxy, p := behindPath(n)
	p.expired.Store(true)
	b := signedIn(t, proxy)
	b.visit(findingAddress("gone", "v"))
	b.await("#problem", "from before 2031-05-01 00:00:00 UTC may have expired")
	b.enter("#search input", claim.MakeID(1, [32]byte{1}).String()[:21])
	b.expect("main h1", "Expired")
}

func TestAClaimSaysWhyItDoesNotCount(t *testing.T) {
	n := startNode(t)
	report := claim.Claim{Kind: claim.Observe, Subject: "libfoo", Body: "It crashes\nat once", Run: "scan-7"}
	first, second := n.sign(1, report), n.sign(2, report)
	tip := n.sign(3, claim.Claim{Kind: claim.Derive, Subject: "release", Verdict: "hold", Parents: []claim.ID{first, second}, About: []claim.ID{first}})
	voided := n.observe(4, "libbar", "v", "")
	n.flush()
	_, err := n.registry.Add(n.lab.Void(n.agents[4].Name(), n.clock, n.clock+1))
	check(t, err)

	b := signedIn(t, n)
	b.visit("#/claim?id=" + tip.String())
	b.await("#why", "it is borrowed")
	b.await("h2", "rests on 2 origins. Some of them reported the same run")
	b.expect(".node .small:not(.end)", "derive", "observe, copy", "observe")
	b.await(".node .summary", "It crashes at once")
	b.await("dl", "About "+first.String()[:21])
	b.screenshot("borrowed")
	b.visit("#/claim?id=" + second.String())
	b.await("#why", "it is a copy")
	b.visit("#/claim?id=" + voided.String())
	b.await("#retracted", "authority voided it")
	b.expectNowhere("retracted<")
	b.await(".eyebrow .mark", "voided")
}

func TestTheNodesWarningsAreShown(t *testing.T) {
	proxy, p := behindPath(startNode(t))
	p.warned.Store(true)
	b := signedIn(t, proxy)
	b.expect("#notices .notice", "Warning: This node's clock is <b>2 days</b> slow.")
	b.screenshot("warning")
}

func TestAViewThatKeepsItsHeightsCanBeShownOverAnother(t *testing.T) {
	b := signedIn(t, startNode(t))
	evaluate[bool](b, `!!import("/page/dom.js").then(({ html, show }) => {
		const [holder, kept] = [html("div", { id: "holder" }, html("p", {})), html("p", {})];
		kept.style.minHeight = "16px";
		document.body.append(holder);
		show(holder, kept);
		holder.firstChild.append("height " + holder.firstChild.style.minHeight);
	})`)
	b.await("#holder", "height 16px")
}

func TestBackShowsNothingAfterSigningOutOnALaterVisit(t *testing.T) {
	n := startNode(t)
	n.observe(1, "secret subject", "v", "")
	n.flush()
	elsewhere := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, "<html><h1>Elsewhere</h1>")
	}))
	t.Cleanup(elsewhere.Close)
	b := signedIn(t, n)
	b.await(".findings", "secret subject")
	evaluate[bool](b, "window.firstVisit = true")
	b.do(chromedp.Navigate(elsewhere.URL), chromedp.Navigate(n.URL))
	b.await(".findings", "secret subject")
	b.click("#sign-out")
	b.await("#sign-in:not([hidden])", "Token")
	evaluate[any](b, "history.go(-2) ?? 0")
	// Only a page that the browser kept has this, and no script runs in it until it is shown again.
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(5 * time.Millisecond) {
		kept, err := run(b, chromedp.Evaluate[bool]("window.firstVisit === true && !document.hidden"))
		if kept {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("the browser did not bring the first visit back: %v", err)
		}
	}
	b.await("#sign-in:not([hidden])", "Token")
	b.expectNowhere("secret subject")
}
