package publish

import (
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
)

func TestARetriedBatchMakesOneResolve(t *testing.T) {
	peer := fullPeer{make(chan struct{})}
	close(peer.room)
	p, agent := newPublisher(t, peer)
	finding := claim.FindingOf("s", "v", "")
	absent := []claim.ID{claim.MakeID(1, [32]byte{1})}
	pending := Draft{Claim: claim.Claim{Kind: claim.Derive, Subject: "s", Verdict: "v", Parents: absent, At: 5}, Dated: true}
	resolve := Draft{Claim: claim.Claim{Kind: claim.Resolve, At: 6}, Finding: &finding, Dated: true}
	attempt := func() *Outcome {
		outcomes, err := p.Publish(t.Context(), Request{
			Agent: agent, Batch: true, Charge: func(int) error { return nil },
			Drafts: func(seal func(Draft) error) error {
				pending.Now, resolve.Now = time.Now(), time.Now()
				_, _ = seal(pending), seal(resolve) // their outcomes have the errors
				return nil
			},
		})
		if err != nil || !outcomes[0].Pending {
			t.Fatalf("the batch gave %+v, %v", outcomes, err)
		}
		return outcomes[1]
	}
	first := attempt()
	send(t, p, agent, Draft{Claim: claim.Claim{Kind: claim.Observe, Subject: "s", Verdict: "v", At: 2}})
	if again := attempt(); again.Err != nil || first.Err == nil && first.ID != again.ID {
		t.Errorf("the resolve gave %v, %v, and then %v, %v", first.ID, first.Err, again.ID, again.Err)
	}
}
