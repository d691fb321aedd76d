package web_test

import (
	"strings"
	"testing"

	"tallowreach.example/echomem/claim"
)

func TestAJoinedBugShowsItsMembersAndWhoJoinedThem(t *testing.T) {
	n := startNode(t)
	curator, err := n.lab.Authority.EnrolCurator("judge", "n0042")
	check(t, err)
	_, err = n.registry.Add(curator.Record())
	check(t, err)
	n.agents[9] = curator
	const stem = "png heap-buffer-overflow WRITE read.c copy_row < "
	header, body, tail := stem+"read_header", stem+"read_body", stem+strings.Repeat("tail", 200)
	for agent, subject := range []string{header, body, tail} {
		n.observe(agent, subject, "reported", "")
	}
	n.sign(9, claim.Claim{Kind: claim.Observe, Subject: header, SameAs: body})
	n.sign(1, claim.Claim{Kind: claim.Observe, Subject: header, SameAs: tail})
	n.flush()
	b := signedIn(t, n)
	b.visit("#/?joined=true")
	b.expect(".findings [data-label=Count]", "2", "1")
	b.atBothWidths("joined-list")
	b.visit(findingAddress(header, "reported"))
	b.expect(".members [data-label=Subject]", header, body)
	b.expect(".links [data-label=Link]", "holds", "does not hold")
	b.await(".links", "judge curator")
	b.await(".alike", "tailtail")
	b.atBothWidths("joined")
	b.click(".links a")
	b.await("#link", "This link holds.")
}

func TestAJoinedBugIsShownByItsWholeGroup(t *testing.T) {
	n := startNode(t)
	curator, err := n.lab.Authority.EnrolCurator("judge", "n0042")
	check(t, err)
	_, err = n.registry.Add(curator.Record())
	check(t, err)
	n.agents[9] = curator
	first := n.observe(1, "a", "crashes", "")
	n.observe(2, "b", "crashes", "")
	n.observe(5, "b", "harmless", "")
	n.sign(9, claim.Claim{Kind: claim.Observe, Subject: "a", SameAs: "b"})
	n.sign(3, claim.Claim{Kind: claim.Resolve, Parents: []claim.ID{first}})
	n.relay(6, n.observe(4, "b", "crashes", "It is back."), 3)
	n.flush()
	b := signedIn(t, n)
	b.await(".findings .mark", "back: 1 open")
	b.visit("#/?joined=true&verdict=crashes")
	b.expect(".findings [data-label=Messages]", "7")
	b.visit(findingAddress("a", "crashes"))
	b.await("#resolved", "but 1 agent has seen it since")
	b.await("[data-key=seen-since]", "It is back.")
	b.expect("[data-key=joined-rivals] .verdict", "harmless")
	n.observe(1, "a", "crashes", "")
	n.sign(3, claim.Claim{Kind: claim.Resolve, Parents: []claim.ID{n.observe(2, "b", "crashes", "")}})
	n.flush()
	b.await("#resolved", "not seen since")
	b.expect("[aria-current] .mark", "resolved")
}
