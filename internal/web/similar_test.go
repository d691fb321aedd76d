package web_test

import "testing"

func TestThePageSuggestsLikeCrashesAndSearchesBodies(t *testing.T) {
	n := startNode(t)
	const freed = " a.c:1\nfreed by thread T0\n#0 in drop_name b.c:2"
	n.observe(1, "p double-free one", "reported", "#0 in one"+freed)
	n.observe(2, "p double-free <b>two</b>", "reported", "#0 in two"+freed)
	n.observe(3, "analysis", "exploitable", "A dangling pointer.")
	n.flush()
	b := signedIn(t, n)
	b.visit(findingAddress("p double-free one", "reported"))
	b.expect(".matches [data-label=Subject]", "p double-free <b>two</b>")
	b.expect(".matches [data-label=Why]", "both were freed in drop_name")
	b.atBothWidths("similar")
	b.visit("#/?q=dangling")
	b.expect(".matches [data-label=Subject]", "analysis")
}

func TestWordsOfABodyAreNotShownAgainAsAReason(t *testing.T) {
	n := startNode(t)
	const freed = " a.c:1\nfreed by thread T0\n#0 in hunter2 b.c:2"
	n.observe(1, "p double-free one", "reported", "#0 in one"+freed)
	n.observe(2, "p double-free two", "reported", "#0 in two"+freed)
	n.flush()
	proxy, p := behindPath(n)
	b := signedIn(t, proxy)
	b.visit(findingAddress("p double-free one", "reported"))
	b.await(".matches", "hunter2")
	b.visit("#/agents")
	p.down.Store(true)
	b.back()
	b.await(".matches", "p double-free two")
	b.expectNowhere("hunter2")
}
