package publish

import (
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store"
)

func TestAFindingWithALowerCaseIDAfterAWideMarkIsJoined(t *testing.T) {
	p, agent := newPublisher(t, fullPeer{})
	now := uint64(time.Now().UnixMicro())
	stored := map[string]claim.FindingID{}
	for _, subject := range []string{"png：cve-2031-0042 CWE-1", "écve-2031-0042"} {
		c := claim.Claim{Kind: claim.Observe, Lab: p.Registry.Lab(), Enrolment: agent.Enrolment(), At: now, Subject: subject, Verdict: "bad"}
		block, _, err := claim.SealAsSpelt(c, agent.Key)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := p.Store.Ingest([]claim.Block{block}, store.IngestOptions{}); err != nil {
			t.Fatal(err)
		}
		stored[subject] = c.Finding()
	}
	for sent, want := range map[string]claim.FindingID{
		"png：cve-2031-0042 CWE-1":  stored["png：cve-2031-0042 CWE-1"],
		" png：CVE-2031-0042 cwe-1": stored["png：cve-2031-0042 CWE-1"],
		"gif：cve-2031-0042":        claim.FindingOf("gif：CVE-2031-0042", "bad", ""),
		"éCVE-2031-0042":           claim.FindingOf("éCVE-2031-0042", "bad", ""),
	} {
		outcomes, err := p.Publish(t.Context(), Request{Agent: agent, Charge: func(int) error { return nil }, Drafts: func(seal func(Draft) error) error {
			return seal(Draft{Claim: claim.Claim{Kind: claim.Observe, At: now + 1, Subject: sent, Verdict: "Bad"}, Now: time.Now()})
		}})
		if err != nil {
			t.Fatal(err)
		}
		if got, err := p.Queries.Claim(outcomes[0].ID); err != nil || got.Finding != want {
			t.Errorf("%q is in the finding of %q: %v", sent, got.Subject, err)
		}
	}
}

func TestAFindingWithAnIDInMixedCaseAfterAWideMarkIsJoinedFromLevel5(t *testing.T) {
	withNodeAtLevel4(t, func(n *datingNode) {
		for _, subject := range []string{"png：Cve-2031-0042", "gif：cVe-1，CWe-2", "bmp：Cve-1"} {
			c := claim.Claim{Kind: claim.Observe, Lab: n.Registry.Lab(), Enrolment: n.bob.Enrolment(), At: 1, Subject: subject, Verdict: "bad"}
			block, _, err := claim.SealAsSpelt(c, n.bob.Key)
			if _, ingestErr := n.Store.Ingest([]claim.Block{block}, store.IngestOptions{}); err != nil || ingestErr != nil {
				t.Fatal(err, ingestErr)
			}
		}
		want := func(sent, signed string) {
			t.Helper()
			got, err := n.Queries.Claim(n.say(n.ann, in(0, claim.Claim{Kind: claim.Observe, Subject: sent, Verdict: "bad"})))
			if err != nil || got.Subject != signed {
				t.Errorf("%q is signed as %q: %v", sent, got.Subject, err)
			}
		}
		want("bmp：Cve-1", "bmp：CVE-1") // as a node of 0.5.0 signs it
		n.raiseLevel(Version8Level)
		want("bmp：Cve-1", "bmp：CVE-1") // where the witnesses since 0.2.0 are
		want("png：Cve-2031-0042", "png：Cve-2031-0042")
		want("png：CVE-2031-0042", "png：Cve-2031-0042")
		want("gif：cVe-1，CWe-2 ", "gif：cVe-1，CWe-2")
		want("tga：Cve-1", "tga：CVE-1")
	})
}
