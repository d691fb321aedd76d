package web_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"tallowreach.example/echomem/claim"
)

func (n *node) retract(agent int, id claim.ID, why string) claim.ID {
	return n.sign(agent, claim.Claim{Kind: claim.Retract, Parents: []claim.ID{id}, Body: why})
}

func findingAddress(subject, verdict string) string {
	return "#/finding?id=" + claim.FindingOf(subject, verdict, "").String()
}

func TestSearchFindsWhatAnAnalystRemembers(t *testing.T) {
	n := startNode(t)
	const subject = "CVE-2031-0042: overflow in libPNG"
	n.observe(1, subject, "exploitable", "")
	n.observe(1, "CVE-2031-0043", "benign", "")
	n.flush()
	b := signedIn(t, n)
	for _, text := range []string{"0042", "cve-2031-0042", "overflow", "png 2031", `"CVE-2031-0042"`} {
		b.visit("#/")
		b.enter("#search input", text)
		b.expect(".findings a", subject)
	}
	b.click(".findings a")
	b.await(".witnesses", "triage-01")
	b.enter("#search input", b.texts(".witnesses a.id")[0])
	b.await(".eyebrow", "Observed by triage-01")
}

func TestFiltersNarrowTheListAndKeepTheFocus(t *testing.T) {
	n := startNode(t)
	n.story()
	b := signedIn(t, n)
	b.expect(".count", "3", "1")
	b.enter(".filters input", "Not-Reachable")
	b.expect(".count", "1")
	b.expectFocus("INPUT")
	b.back()
	b.expect(".count", "3", "1")
	b.do(chromedp.SendKeys(chromedp.CSS("select[name=min]"), "2"))
	b.expect(".count", "3")
	b.expectFocus("SELECT")
	b.visit("#/?hours=24")
	b.expect(".count", "3", "1")
	b.visit("#/?nodes=2")
	b.await(".empty", "No finding on this node matches")
}

func TestAnAgeGoesByTheLabsTime(t *testing.T) {
	n := startNode(t)
	n.observe(1, "libfoo", "crashes", "")
	n.flush()
	b := signedIn(t, n)
	evaluate[bool](b, "(now => !!(Date.now = () => now() + 48 * 3_600_000))(Date.now)")
	b.visit("#/?hours=24&q=libfoo")
	b.expect(".count", "1")
}

func TestAFindingSaysWhoDoesNotCountAndWhy(t *testing.T) {
	n := startNode(t)
	report := claim.Claim{Kind: claim.Observe, Subject: "libfoo", Verdict: "exploitable", Run: "scan-7"}
	kept := n.sign(1, report)
	n.sign(2, report)
	mistake := n.observe(3, "libfoo", "exploitable", "")
	tip := n.derive(6, "release", "hold", kept, mistake)
	retraction := n.retract(3, mistake, "It was the wrong build.")
	n.observe(4, "libfoo", "exploitable", "")
	n.observe(1, "libfoo", "benign", "")
	n.observe(5, "LibFoo", "exploitable", "")
	n.flush()
	_, err := n.registry.Add(n.lab.RevokeAgent(n.agents[4].Name()))
	check(t, err)

	b := signedIn(t, n)
	b.visit(findingAddress("libfoo", "exploitable"))
	b.await("h2", "Why the count is 1")
	for _, row := range []string{"symex-02 Reported the same run as triage-01", "review-03 Retracted it: It was the wrong build.", "fuzzer-04 Revoked"} {
		b.await(".uncounted tr", row)
	}
	b.await(".changed", "Has since said benign")
	b.await(".similar", "LibFoo")
	b.await(".glossary", "Cited is how many")
	b.screenshot("uncounted")
	b.visit("#/claim?id=" + tip.String())
	b.await("h2", "2 independent origins. 1 of them withdrew")
	b.await(".node", "observe, retracted")
	b.visit("#/claim?id=" + retraction.String())
	b.await(".eyebrow", "Retracted by review-03")
	b.click("dl a")
	b.await("#retracted", "withdrawn")
}

func TestSharedEvidenceIsGroupedByWhoSharesIt(t *testing.T) {
	n := startNode(t)
	many := strings.Fields("a b c d e f g")
	n.observe(1, "s", "v", "", many...)
	n.observe(2, "s", "v", "", many...)
	n.observe(3, "s", "v", "", "z")
	n.observe(4, "s", "v", "", "z")
	n.flush()
	b := signedIn(t, n)
	b.visit(findingAddress("s", "v"))
	b.await(".shared", "symex-02, triage-01 a b c 4 more pieces")
	b.await(".shared", "fuzzer-04, review-03 z")
	b.await("h2", "2 of 4 witnesses gave evidence of their own")
	b.click(".shared summary")
	n.observe(5, "s", "v", "")
	n.flush()
	b.await("h2", "Why the count is 5")
	b.await(".shared", "d e f g") // still unfolded after the refresh
}

func TestDifferentSubjectsLookDifferent(t *testing.T) {
	n := startNode(t)
	subjects := map[string]string{
		"a\u2060b": `a\u2060b`, "a\u00adb": `a\u00adb`, "a\U000e0041b": `a\u{e0041}b`, "a\u200db": `a\u200db`, "a\u3164b": `a\u3164b`,
		"a\u00a0b": `a\u00a0b`, "a\nb": `a\u000ab`, "می\u200cخواهم": "می\u200cخواهم", "x" + strings.Repeat("\u0301", 4): "x\u0301\u0301\u0301" + `\u0301`,
	}
	for subject := range subjects {
		n.observe(1, subject, "v", "")
	}
	long := strings.Repeat("﷽ long ", 100) + "end"
	n.observe(1, long, "v", "")
	n.observe(1, "q"+strings.Repeat("\u0301", 400), "v", "")
	n.flush()
	b := signedIn(t, n)
	for _, shown := range subjects {
		b.await(".findings a", shown)
	}
	if tallest := evaluate[float64](b, `Math.max(...[...document.querySelectorAll("tr")].map((e) => e.offsetHeight))`); tallest > 120 {
		t.Errorf("a row is %v pixels high", tallest)
	}
	b.screenshot("spellings")
	b.do(chromedp.EmulateViewport(390, 800))
	b.visit(findingAddress(long, "v"))
	if top := evaluate[float64](b, `document.querySelector(".rival").getBoundingClientRect().top`); top > 400 {
		t.Errorf("a long subject pushes the count down to %v", top)
	}
	b.click("main summary")
	b.await("details", long)
}

func TestALineageKeepsEveryOriginInSight(t *testing.T) {
	n := startNode(t)
	parents := []claim.ID{n.observe(2, "the other crash", "v", "")}
	for i := range 100 {
		parents = append(parents, n.observe(1, "one crash", "v", fmt.Sprint(i)))
	}
	tip := n.derive(3, "release 7", "hold", parents...)
	n.flush()
	b := signedIn(t, n)
	b.visit("#/claim?id=" + tip.String())
	b.expect(".node .subject", "release 7", "one crash", "the other crash")
	b.await(".node", "47 observations")
	b.expectNothingCutOff()
	b.screenshot("parents")
}

func TestEveryRelayIsCounted(t *testing.T) {
	n := startNode(t)
	n.relay(2, n.observe(1, "s", "v", ""), 1500)
	n.flush()
	b := signedIn(t, n)
	b.visit(findingAddress("s", "v"))
	b.await("h2", "1,501 in all, with 1,500 relays")
	b.await(".messages", "999 relays on this page")
}

func TestAPhoneShowsEverythingWhole(t *testing.T) {
	n := startNode(t)
	tip := n.story()
	n.observe(30, overflow, "exploitable", "Unquestionably reproducible", "s3://crashes/"+strings.Repeat("0123456789", 12))
	n.observe(1, "deserialization vulnerability in authentication", "unexploitable", "")
	n.flush()
	b := signedIn(t, n)
	b.do(chromedp.EmulateViewport(360, 2000))
	for name, address := range map[string]string{"findings": "#/?min=1", "finding": findingAddress(overflow, "exploitable"), "claim": "#/claim?id=" + tip.String()} {
		b.visit(address)
		b.expectNothingCutOff()
		if broken := evaluate[[]string](b, brokenWords); len(broken) > 0 {
			t.Errorf("%s breaks the words %q", name, broken)
		}
		b.screenshot("phone-" + name)
	}
}

// brokenWords lists the words of ordinary length that lie on two lines.
const brokenWords = `(() => {
	const broken = [], texts = document.createTreeWalker(document.querySelector("main"), NodeFilter.SHOW_TEXT);
	while (texts.nextNode()) for (const word of texts.currentNode.data.matchAll(/(?<=^|\s)[a-z]{2,25}(?=\s|$)/gi)) {
		const range = new Range();
		range.setStart(texts.currentNode, word.index);
		range.setEnd(texts.currentNode, word.index + word[0].length);
		if (new Set([...range.getClientRects()].map((r) => r.top)).size > 1) broken.push(word[0]);
	}
	return broken;
})()`

func (b *tab) expectNothingCutOff() {
	b.t.Helper()
	outside := evaluate[[]string](b, `[...document.querySelectorAll("main :is(td, li, a, h1, dd, .figure)")]
		.filter((e) => e.getBoundingClientRect().left < 0 || e.getBoundingClientRect().right > innerWidth || e.scrollWidth > e.clientWidth + 4)
		.map((e) => e.textContent.slice(0, 40))`)
	if len(outside) > 0 || evaluate[bool](b, "document.documentElement.scrollWidth > innerWidth") {
		b.t.Errorf("%s is wider than the window: %q", evaluate[string](b, "location.hash"), outside)
	}
}

func TestWithheldTextIsInNoView(t *testing.T) {
	n := startNode(t)
	leak := n.observe(1, "config.py:3", "", "hunter2", "hunter2")
	relay := n.relay(2, leak, 1)
	n.flush()
	_, err := n.registry.Add(n.lab.Withhold(leak))
	check(t, err)
	b := signedIn(t, n)
	for _, address := range []string{"#/?min=1", "#/finding?id=" + claim.FindingOf("config.py:3", "", "hunter2").String(), "#/claim?id=" + relay.String()} {
		b.visit(address)
		b.await(".withheld", "Withheld")
		if strings.Contains(evaluate[string](b, "document.documentElement.outerHTML"), "hunter2") {
			t.Errorf("%s shows withheld text", address)
		}
	}
}

func TestTheBusiestAgentComesFirst(t *testing.T) {
	n := startNode(t)
	n.observe(1, "s", "v", "")
	for range 30 {
		n.observe(2, "loop", "v", strings.Repeat("x", 1024))
	}
	n.flush()
	b := signedIn(t, n)
	b.click("#agents")
	b.await(".agents tbody tr:first-child", "symex-02 n0042 30 ")
	b.screenshot("agents")
}

func TestAnEmptyPageThatIsNotTheLastIsNotCalledAnEmptyNode(t *testing.T) {
	b := signedIn(t, startNode(t))
	b.await(".empty", "holds no findings yet")
	evaluate[bool](b, `(() => {
		const real = window.fetch;
		window.fetch = async (address, options) => {
			const reply = await real(String(address).replace("after=more", "after="), options);
			const body = String(reply.url).includes("/v1/findings?") && { ...(await reply.json()), next: "more" };
			return body ? new Response(JSON.stringify(body), reply) : reply;
		};
		return true;
	})()`)
	b.visit("#/?order=newest")
	b.await(".empty", "Nothing matches so far")
}

func TestADecisionSaysThatItsRootWasRetracted(t *testing.T) {
	n := startNode(t)
	root := n.observe(1, "crash", "exploitable", "")
	n.derive(2, "release", "hold", root)
	n.retract(1, root, "")
	n.flush()
	b := signedIn(t, n)
	b.visit(findingAddress("release", "hold"))
	b.await("#grounds", "1 of the 1 cited")
}
