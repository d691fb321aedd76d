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
