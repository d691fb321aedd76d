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
