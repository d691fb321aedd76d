package identity

import "testing"

func TestARevocationCoversAnEnrolmentThatDidNotKnowOfIt(t *testing.T) {
	for _, revoke := range []func(*Authority) ([]byte, error){
		func(a *Authority) ([]byte, error) { return a.RevokeAgent("a") },
		func(a *Authority) ([]byte, error) { return a.RevokeNode("n") },
	} {
		fast := NewAuthority()
		fast.lastIssued = issueAfter(0) + 3600e6
		unseen := must(fast.EnrolAgent("a", "n"))
		registry := NewRegistry(fast.Public())
		must(registry.Add(unseen.Record(), must(revoke(must(parseAuthority(fast.File()))))))
		if signer, _ := registry.Signer(unseen.Enrolment()); signer.RevokedAt == 0 {
			t.Error("an enrolment from a fast clock escaped the revocation")
		}

		informed := must(parseAuthority(fast.File()))
		informed.Follow(registry.View())
		agent, node := must(informed.EnrolAgent("a", "n")), must(informed.EnrolNode("n"))
		must(registry.Add(agent.Record(), node.Record()))
		if signer, _ := registry.Signer(agent.Enrolment()); signer.RevokedAt != 0 || !registry.View().Admits(node.Enrolment()) {
			t.Error("the names cannot be enrolled again")
		}
	}
}

// knowing returns a's key on a machine that has seen only these records, and has a clock that is so many hours fast.
func knowing(a *Authority, hours uint64, records ...[]byte) *Authority {
	b := must(parseAuthority(a.File()))
	b.lastIssued = issueAfter(0) + hours*3600e6
	b.Follow(viewWith(a, records...))
	return b
}

func viewWith(a *Authority, records ...[]byte) *View {
	registry := NewRegistry(a.Public())
	must(registry.Add(records...))
	return registry.View()
}

func TestARevocationRepeatedAcrossASplitSparesTheNewKey(t *testing.T) {
	for kind, revoke := range map[string]func(*Authority) []byte{
		"agent": func(a *Authority) []byte { return must(a.RevokeAgent("a")) },
		"node":  func(a *Authority) []byte { return must(a.RevokeNode("n")) },
	} {
		lab := NewAuthority()
		old := must(lab.Founding().EnrolAgent("a", "n"))
		first, second := revoke(knowing(lab, 1, old.Record())), revoke(knowing(lab, 2, old.Record()))
		again := knowing(lab, 3, old.Record(), first)
		agent, node := must(again.EnrolAgent("a", "n")), must(again.EnrolNode("n"))
		healed := viewWith(lab, old.Record(), first, second, agent.Record(), node.Record())
		if healed.revokedAt(agent.enrolment) != 0 || !healed.Admits(node.Enrolment()) {
			t.Errorf("the %s's second revocation ended the new key", kind)
		}
		if healed.revokedAt(old.enrolment) == 0 {
			t.Errorf("the %s's old key is not revoked", kind)
		}
	}
}

func TestANameThatWasEnrolledAgainIsRevokedLikeAnyOther(t *testing.T) {
	revokers := []func(*Authority) []byte{
		func(a *Authority) []byte { return must(a.RevokeAgent("a")) },
		func(a *Authority) []byte { return must(a.RevokeNode("n")) },
	}
	for i, before := range revokers {
		for j, now := range revokers {
			lab := NewAuthority()
			known := [][]byte{must(lab.Founding().EnrolAgent("a", "n")).Record()}
			known = append(known, before(knowing(lab, 1, known...)))
			known = append(known, must(knowing(lab, 2, known...).EnrolAgent("a", "n")).Record())
			revocation, unseen := now(knowing(lab, 3, known...)), must(knowing(lab, 4, known...).EnrolAgent("a", "n"))
			if viewWith(lab, append(known, revocation, unseen.Record())...).revokedAt(unseen.enrolment) == 0 {
				t.Errorf("after revocation %d, an enrolment that did not know of revocation %d escaped it", i, j)
			}
		}
	}
}

func TestAnOldLabsRevocationsSpareAnEnrolmentInTheNewLab(t *testing.T) {
	lab := NewAuthority()
	export := [][]byte{must(lab.Founding().EnrolNode("n")).Record()}
	old := knowing(lab, 1, export...)
	export = append(export, must(old.EnrolAgent("a", "n")).Record(), must(old.RevokeAgent("a")), must(old.RevokeNode("n")),
		must(old.EnrolNode("n")).Record(), must(old.EnrolAgent("a", "n")).Record())

	founder := must(knowing(lab, 2).Founding().EnrolNode("n")).Record()
	agent := must(knowing(lab, 3, founder).EnrolAgent("a", "n"))
	if merge := must(PlanMerge([][]byte{founder, agent.Record()}, export)); len(merge.Revoked)+len(merge.Ended) > 0 {
		t.Errorf("the restore would revoke %v and end %v", merge.Revoked, merge.Ended)
	}
	if viewWith(lab, append(export, founder, agent.Record())...).revokedAt(agent.enrolment) != 0 {
		t.Error("the agent's claims in the new lab are withdrawn")
	}
}

// What a signer knew of one revocation says nothing of another.
func TestKnowingOfOneRevocationEscapesNoOther(t *testing.T) {
	agent := func(a *Authority) []byte { return must(a.RevokeAgent("a")) }
	node := func(a *Authority) []byte { return must(a.RevokeNode("m")) }
	for unseen, c := range map[string]struct{ known, unseen func(*Authority) []byte }{"agent": {node, agent}, "node": {agent, node}} {
		for _, founded := range []bool{true, false} {
			lab := NewAuthority()
			lab.founding = founded
			known := [][]byte{must(lab.EnrolAgent("a", "n")).Record()}
			known = append(known, c.known(knowing(lab, 1, known...)))
			revocation, moved := c.unseen(knowing(lab, 2, known...)), must(knowing(lab, 3, known...).EnrolAgent("a", "m"))
			if viewWith(lab, append(known, moved.Record())...).revokedAt(moved.enrolment) != 0 {
				t.Error("the agent is covered by the revocation that its signer knew")
			}
			known = append(known, revocation, moved.Record())
			if viewWith(lab, known...).revokedAt(moved.enrolment) == 0 {
				t.Errorf("the moved agent escaped the %s's revocation", unseen)
			}
			again := must(knowing(lab, 4, known...).EnrolAgent("a", "m"))
			if viewWith(lab, append(known, again.Record())...).revokedAt(again.enrolment) != 0 {
				t.Error("the agent cannot be enrolled again")
			}
		}
	}
}
