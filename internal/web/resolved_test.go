package web_test

import (
	"testing"

	"github.com/chromedp/chromedp"

	"tallowreach.example/echomem/claim"
)

func TestResolvedFindingsAreMarkedAndCanBeLeftOut(t *testing.T) {
	n := startNode(t)
	var fix claim.ID
	for _, subject := range []string{"fixed", "back"} {
		n.observe(1, subject, "crashes", "")
		fix = n.sign(3, claim.Claim{Kind: claim.Resolve, Parents: []claim.ID{n.observe(2, subject, "crashes", "")}, Body: "Fixed in 9f2c1e."})
	}
	n.observe(4, "back", "crashes", "")
	n.observe(1, "new", "crashes", "")
	n.flush()
	b := signedIn(t, n)
	b.expect(".findings [data-label=Says]", "crashes back: 1 open", "crashes resolved", "crashes")
	b.screenshot("resolved")
	b.do(chromedp.SendKeys(chromedp.CSS("select[name=open]"), "L"))
	b.expect(".findings .mark", "back: 1 open")
	b.visit(findingAddress("back", "crashes"))
	b.await("#resolved", "but 1 agent has seen it since")
	b.await(".messages tr", "resolve review-03")
	b.screenshot("back")
	b.visit("#/claim?id=" + fix.String())
	b.await(".eyebrow", "Resolved by review-03")
	b.await("dl", "Fixed in 9f2c1e.")
}
