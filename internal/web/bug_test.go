package web_test

import (
	"strings"
	"testing"

	"tallowreach.example/echomem/claim"
)

// join makes one bug of some subjects, as a curator.
func (n *node) join(subjects ...string) {
	curator, err := n.lab.Authority.EnrolCurator("judge", "n0042")
	check(n.t, err)
	_, err = n.registry.Add(curator.Record())
	check(n.t, err)
	n.agents[9] = curator
	for _, other := range subjects[1:] {
		n.sign(9, claim.Claim{Kind: claim.Observe, Subject: subjects[0], SameAs: other})
	}
}

func TestEveryRowOfAJoinedBugFollowsItsGroup(t *testing.T) {
	n := startNode(t)
	first := n.observe(1, "a", "crashes", "")
	n.observe(2, "b", "crashes", "")
	n.observe(3, "c", "crashes", "")
	n.observe(3, "apart", "crashes", "")
	n.join("a", "b", "c")
	n.sign(4, claim.Claim{Kind: claim.Resolve, Parents: []claim.ID{first}, Body: "Fixed in <b>9f2c1e</b>."})
	n.flush()
	b := signedIn(t, n)
	b.expect(".findings .mark.resolved", "resolved", "resolved", "resolved")
	b.visit("#/?open=true")
	b.expect(".findings [data-label=Subject]", "apart")
	b.visit(findingAddress("b", "crashes"))
	b.await("#resolved", "Fixed in <b>9f2c1e</b>.")

	n.observe(5, "c", "crashes", "")
	n.flush()
	b.visit("#/?subject=c")
	b.await(".findings .mark", "back: 1 open")
	b.visit("#/?open=true&subject=c")
	b.await(".findings .mark", "back: 1 open")
}

func TestAJoinedBugHasItsWitnessesRivalsAndPatchesOnOnePage(t *testing.T) {
	n := startNode(t)
	n.observe(1, "a", "crashes", "", "log://1")
	seen := n.observe(2, "b", "crashes", "", "log://1")
	n.observe(3, "b", "crashes", "", "log://3")
	n.observe(4, "a", "exploitable", "")
	n.observe(5, "b", "exploitable", "")
	n.observe(6, "b", strings.Repeat("long", 62), "")
	n.join("a", "b")
	n.sign(7, claim.Claim{Kind: claim.Observe, Subject: "patch 1", Verdict: "fixes-it", About: []claim.ID{claim.FindingOf("b", "crashes", "").AsAbout()}})
	n.sign(8, claim.Claim{Kind: claim.Observe, Subject: "patch 2", Verdict: "does-not-fix", About: []claim.ID{seen}})
	n.flush()
	b := signedIn(t, n)
	b.visit(findingAddress("a", "crashes"))
	b.expect("[aria-current] .figure.main b", "3")
	b.await("[data-key=witnesses] h2", "Why the joined count is 3")
	b.await("[data-key=witnesses] h2", "2 of 3 witnesses gave evidence of their own")
	b.expect(".witnesses [data-label=Witness]", "review-03", "symex-02", "triage-01")
	b.await(".witnesses", "under b")
	b.await(".shared", "2 witnesses gave the same evidence")
	b.await(".rival:not([aria-current])", "exploitable 2 joined count")
	if others := b.texts("[data-key=joined-rivals] .verdict"); len(others) != 1 || !strings.HasPrefix(others[0], "longlong") || len(others[0]) > 70 {
		t.Errorf("the other verdicts are %q, want only the long one, cut", others)
	}
	b.expect("[data-key=concerning] .verdict", "does-not-fix", "fixes-it")
	b.atBothWidths("bug")
	b.visit(findingAddress("patch 1", "fixes-it"))
	b.click(".witnesses .evidence a")
	b.expect("main h1", "b")
}

// The browser's console would say that a style was refused.
func TestGoingBackToADrawnLineageBreaksNoPolicy(t *testing.T) {
	n := startNode(t)
	var tips []string
	for _, subject := range []string{"first", "second"} {
		tips = append(tips, n.derive(2, subject, "summary", n.observe(1, subject, "", "What "+subject+" saw.")).String())
	}
	n.flush()
	b := signedIn(t, n)
	for _, tip := range tips {
		b.visit("#/claim?id=" + tip)
		b.await(".lineage svg", "saw.")
	}
	b.back()
	b.await(".lineage svg", "What first saw.")
}
