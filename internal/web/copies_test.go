package web_test

import (
	"testing"

	"tallowreach.example/echomem/claim"
)

func TestALineageTakesItsCopiesFromTheNode(t *testing.T) {
	n := startNode(t)
	own := n.sign(1, claim.Claim{Kind: claim.Observe, Subject: "png", Verdict: "crashes", Run: "job-17", Report: claim.DigestOf("log-a")})
	copied := n.sign(2, claim.Claim{Kind: claim.Observe, Subject: "png", Verdict: "crashes", Run: "log-a"})
	both := n.derive(3, "png", "exploitable", own, copied)
	n.flush()
	b := signedIn(t, n)
	b.visit("#/claim?id=" + both.String())
	b.await("h2", "rests on 2 origins. Some of them reported the same run")
	b.expect(".node .small:not(.end)", "derive", "observe, copy", "observe")
	n.sign(1, claim.Claim{Kind: claim.Retract, Parents: []claim.ID{own}})
	n.flush()
	b.expect(".node .small:not(.end)", "derive", "observe", "observe, retracted")
	b.await("h2", "rests on 2 origins. 1 of them withdrew")
}

func TestAMessageThatDoesNotStandShowsNoCount(t *testing.T) {
	n := startNode(t)
	report := claim.Claim{Kind: claim.Observe, Subject: "png", Verdict: "crashes", Run: "job-17"}
	n.sign(1, report)
	n.relay(3, n.sign(2, report), 1)
	wrong := n.observe(4, "png", "crashes", "")
	n.relay(5, wrong, 1)
	n.sign(4, claim.Claim{Kind: claim.Retract, Parents: []claim.ID{wrong}})
	n.flush()
	b := signedIn(t, n)
	b.visit(findingAddress("png", "crashes"))
	b.expect(".messages [data-label=Kind]", "observe", "observe copy", "relay", "observe retracted", "relay source retracted", "retract")
	b.expect(".messages [data-label=Count]", "1", "", "", "", "", "")
}
