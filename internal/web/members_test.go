package web_test

import (
	"testing"

	"tallowreach.example/echomem/claim"
)

func TestASightingFromBeforeAResolveIsNoRegression(t *testing.T) {
	n := startNode(t)
	n.observe(1, "b", "crashes", "")
	n.observe(2, "b", "crashes", "")
	fixed := n.observe(3, "a", "crashes", "")
	covered := claim.SeenOf([]claim.Sighting{{Origin: claim.AnyOrigin, At: n.clock}})
	n.sign(3, claim.Claim{Kind: claim.Resolve, Parents: []claim.ID{fixed}, FixedAt: n.clock + 1, Seen: covered})
	n.join("a", "b")
	n.flush()
	b := signedIn(t, n)
	b.expect(".findings [data-label=Says] .mark:not(:last-child)", "2 open from before its resolve", "2 open from before its resolve")
	b.visit(findingAddress("b", "crashes"))
	b.await("#resolved", "and not seen since. That does not cover what 2 agents saw before it.")
	b.expect("[data-key=uncovered] [data-label=Witness]", "symex-02", "triage-01")
	b.expect("[data-key=seen-since]")
	n.observe(5, "b", "crashes", "")
	n.flush()
	b.await("#resolved", "but 1 agent has seen it since. That does not cover what 2 agents saw before it.")
	b.expect("[data-key=seen-since] [data-label=Witness]", "triage-05")
}

func TestNoMemberHasMoreOpenThanItsBug(t *testing.T) {
	n := startNode(t)
	n.raise("a", 3)
	seen := n.observe(7, "b", "crashes", "")
	n.join("a", "b")
	n.resolve(seen)
	n.observe(8, "b", "crashes", "")
	n.raise("apart", 2)
	b := signedIn(t, n)
	b.visit("#/?open=true")
	b.expect(".findings [data-label=Open]", "2", "1 of 3", "1 of 2")
	b.visit("#/?open=true&min=2")
	b.expect(".findings [data-label=Subject]", "apart")
}

func TestEachMemberShowsTheWholeBugsCopiesSightingsAndChanges(t *testing.T) {
	n := startNode(t)
	report := claim.Claim{Kind: claim.Observe, Subject: "a", Verdict: "crashes", Run: "scan-7"}
	n.sign(1, report)
	n.sign(2, report)
	n.clock += 60_000_000
	n.observe(3, "b", "crashes", "")
	n.observe(1, "b", "harmless", "")
	n.join("a", "b")
	n.flush()
	b := signedIn(t, n)
	seen := map[string]bool{}
	for _, member := range []string{"a", "b"} {
		b.visit(findingAddress(member, "crashes"))
		b.await("#copies", "1 agent has only a copy")
		b.await(".witnesses .changed", "Has since said harmless")
		seen[b.texts("p.seen")[0]] = true
	}
	if len(seen) != 1 {
		t.Errorf("the members differ: %v", seen)
	}
}
