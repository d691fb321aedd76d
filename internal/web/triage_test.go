package web_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"tallowreach.example/echomem/claim"
)

func (n *node) resolve(id claim.ID) {
	n.sign(3, claim.Claim{Kind: claim.Resolve, Parents: []claim.ID{id}, Body: "Fixed in 9f2c1e."})
}

// atBothWidths checks that the view fits a desktop's window and a phone's.
func (b *tab) atBothWidths(name string) {
	b.t.Helper()
	for _, width := range []int64{1240, 390} {
		b.do(chromedp.EmulateViewport(width, 990))
		b.expectNothingCutOff()
		b.screenshot(fmt.Sprint(name, "-", width))
	}
}

func TestTheOpenListShowsTheNumberThatItGoesBy(t *testing.T) {
	n := startNode(t)
	n.raise("back", 5)
	n.resolve(n.observe(1, "back", "crashes", ""))
	n.raise("back", 1)
	n.raise("new", 2)
	b := signedIn(t, n)
	b.expect(".findings [data-label=Count]", "5", "2")
	b.visit("#/?open=true")
	b.expect(".findings [data-label=Open]", "2", "1 of 5")
	b.atBothWidths("open")
}

func TestARegressionSaysWhoSawWhat(t *testing.T) {
	n := startNode(t)
	oldRun := claim.Claim{Kind: claim.Observe, Subject: "tlv", Verdict: "crashes", Run: "job-7"}
	n.sign(2, oldRun)
	n.resolve(n.observe(1, "tlv", "crashes", "Before the fix."))
	n.observe(1, "tlv", "crashes", "Once more.")
	n.observe(1, "tlv", "crashes", "Now with a nested tag.", "crash://fuzz/2")
	n.sign(2, oldRun)
	n.sign(5, claim.Claim{Kind: claim.Retract, Parents: []claim.ID{n.observe(5, "tlv", "crashes", "A mistake.")}})
	n.flush()
	b := signedIn(t, n)
	b.visit(findingAddress("tlv", "crashes"))
	b.expect("[data-key=seen-since] [data-label=Witness]", "triage-01")
	b.await("[data-key=seen-since]", "Now with a nested tag. crash://fuzz/2")
	b.atBothWidths("regression")
}

func TestThePageShowsMethodsAndNoAttachedBytes(t *testing.T) {
	n := startNode(t)
	attached := claim.Evidence{URI: "data:application/octet-stream;name=crash-1;base64,dGhlIGlucHV0Cg==", SHA256: make([]byte, 32)}
	sighting := claim.Claim{Kind: claim.Observe, Subject: "tlv", Verdict: "crashes", Method: "model-x", Evidence: []claim.Evidence{attached, {URI: "artifact:core;size=9000", SHA256: make([]byte, 32)}}}
	n.sign(1, sighting)
	id := n.sign(2, sighting)
	n.raise("other", 1)
	b := signedIn(t, n)
	b.visit("#/?methods=1")
	b.expect(".findings [data-label=Subject]", "tlv")
	b.await(".findings [data-label=Nodes]", "(1 method)")
	b.atBothWidths("methods")
	b.visit(findingAddress("tlv", "crashes"))
	b.await("[data-key=witnesses]", "method model-x")
	b.await("[data-key=witnesses]", "attached: crash-1, 10 bytes sha256:")
	b.await("[data-key=witnesses]", "attached: core, 9,000 bytes sha256:")
	b.atBothWidths("attached")
	b.visit("#/claim?id=" + id.String())
	b.await("[data-key=claim]", "attached: crash-1, 10 bytes sha256:")
}

func TestASearchKeepsTheFilters(t *testing.T) {
	n := startNode(t)
	n.raise("tlv twice", 2)
	n.raise("png twice", 2)
	n.raise("tlv once", 1)
	b := signedIn(t, n)
	b.visit("#/?min=2")
	b.enter("#search input", "tlv")
	b.expect(".findings a", "tlv twice")

	// An id opens its finding, whatever the filters.
	b.visit("#/?min=2")
	b.enter("#search input", claim.FindingOf("tlv once", "crashes", "").String())
	b.expect("main h1", "tlv once")
}

func TestASearchTakesPunctuationAndVerdicts(t *testing.T) {
	n := startNode(t)
	n.observe(1, "overflow in parse_tlv", "exploitable", "")
	n.observe(1, "leak in parse_tlv", "false positive", "")
	n.observe(1, "png operator[]", "benign", "")
	n.flush()
	b := signedIn(t, n)
	for text, want := range map[string]string{
		"parse_tlv() overflow": "exploitable", "overflow, tlv": "exploitable", "[leak]": "false positive", "[]": "benign",
		"Exploitable": "exploitable", "tlv (exploitable)": "exploitable", "false positive tlv": "false positive", "png exploitable": "",
	} {
		b.visit("#/")
		b.enter("#search input", text)
		b.await("h1", "Findings with")
		if got := strings.Join(b.texts(".findings .verdict"), ", "); got != want {
			t.Errorf("%q finds %q, want %q", text, got, want)
		}
	}
}

func TestAStackTraceKeepsEveryLine(t *testing.T) {
	trace := "AddressSanitizer: heap-buffer-overflow\nREAD of size 4"
	for i := range 12 {
		trace += fmt.Sprintf("\n#%d parse_level_%d /src/libtlv/parser/tlv.c:%d:9", i, i, 40+i)
	}
	n := startNode(t)
	n.observe(1, "tlv", "crashes", trace)
	n.sign(2, claim.Claim{Kind: claim.Retract, Parents: []claim.ID{n.observe(2, "tlv", "crashes", "")}, Body: trace})
	n.flush()
	b := signedIn(t, n)
	b.visit(findingAddress("tlv", "crashes"))
	for _, table := range []string{".witnesses", ".uncounted"} {
		if shown := evaluate[string](b, "document.querySelector('"+table+"').innerText"); !strings.Contains(shown, trace) {
			t.Errorf("%s shows %q", table, shown)
		}
	}
	b.atBothWidths("trace")
}

func TestAnOutageLeavesAPhoneItsScreen(t *testing.T) {
	n := startNode(t)
	n.story()
	const warning = `"this node has had no answer from most of the lab for 10 minutes, so new claims have no second copy"`
	outage := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v1/status" {
			n.Config.Handler.ServeHTTP(w, r)
			return
		}
		http.Error(w, `{"node": "n0042", "state": "catching_up", "reason": "it has not heard from enough nodes", "connected": 1, "roster": 5,
			"claims": 0, "warnings": [`+warning+`,`+warning+`,`+warning+`]}`, http.StatusOK)
	}))
	t.Cleanup(outage.Close)
	b := signedIn(t, &node{Server: outage, agents: n.agents})
	expectInSight := func(want int) {
		t.Helper()
		if got := evaluate[int](b, `[...document.querySelectorAll("#notices .notice")].filter((e) => e.checkVisibility()).length`); got != want {
			t.Fatalf("%d banners are in sight, want %d", got, want)
		}
	}
	expectInSight(5)
	for _, size := range [][2]int64{{800, 360}, {375, 667}} {
		b.do(chromedp.EmulateViewport(size[0], size[1]))
		if share := evaluate[float64](b, `document.querySelector("#notices").offsetHeight / innerHeight`); share > 0.25 {
			t.Errorf("the banners take %.2f of a screen of %v", share, size)
		}
	}
	b.screenshot("outage")
	expectInSight(1)
	b.expect("#more-notices", "4 more warnings")
	b.click("#more-notices")
	b.expect("#more-notices", "Show fewer")
	expectInSight(5)
}
