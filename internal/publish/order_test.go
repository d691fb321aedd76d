package publish

import (
	"errors"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
)

// send publishes drafts as a batch that refuses missing parents.
func send(t *testing.T, p *Publisher, agent *identity.AgentKey, drafts ...Draft) []*Outcome {
	t.Helper()
	return sendBatch(t, p, agent, true, drafts)
}

func sendBatch(t *testing.T, p *Publisher, agent *identity.AgentKey, refuseMissing bool, drafts []Draft) []*Outcome {
	t.Helper()
	outcomes, err := p.Publish(t.Context(), Request{
		Agent: agent, Batch: true, RefuseMissing: refuseMissing, Charge: func(int) error { return nil },
		Drafts: func(seal func(Draft) error) error {
			for _, d := range drafts {
				d.Now = time.Now()
				_ = seal(d) // its outcome has the error
			}
			return nil
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	return outcomes
}

func TestAnItemThatFollowedARefusedOneKeepsItsID(t *testing.T) {
	for _, ahead := range []time.Duration{0, time.Minute} {
		p, agent := newPublisher(t, fullPeer{})
		seen := send(t, p, agent, Draft{Claim: claim.Claim{Kind: claim.Observe, Subject: "s", Verdict: "v", At: 1}})[0]
		at := uint64(time.Now().Add(ahead).UnixMicro()) + 1
		absent := []claim.ID{claim.MakeID(1, [32]byte{1})}
		refused := Draft{Claim: claim.Claim{Kind: claim.Derive, Subject: "s", Verdict: "v", Parents: absent, At: at}, Timing: &Timing{Given: at}}
		undo := Draft{Claim: claim.Claim{Kind: claim.Retract, Parents: []claim.ID{seen.ID}, At: at}, Timing: &Timing{Given: at}}
		first := send(t, p, agent, refused, undo)
		if first[0].Err == nil || first[1].Err != nil {
			t.Fatalf("the batch gave %v and %v", first[0].Err, first[1].Err)
		}
		if again := send(t, p, agent, undo)[0]; again.Err != nil || again.ID != first[1].ID {
			t.Errorf("with a clock %v ahead, the retry of %v gave %v, %v", ahead, first[1].ID, again.ID, again.Err)
		}
	}
}

func TestAResolveWaitsForARefill(t *testing.T) {
	p, agent := newPublisher(t, fullPeer{})
	seen := send(t, p, agent, Draft{Claim: claim.Claim{Kind: claim.Observe, Subject: "s", Verdict: "v", At: 1}})[0]
	byFinding := func(at uint64) Draft {
		return Draft{Claim: claim.Claim{Kind: claim.Resolve, At: at}, Finding: &seen.finding, Dated: true}
	}
	held := send(t, p, agent, byFinding(2))[0]
	p.Doubted = func() bool { return true }
	byParent := Draft{Claim: claim.Claim{Kind: claim.Resolve, At: 4, Parents: []claim.ID{seen.ID}}}
	got := send(t, p, agent, byFinding(2), byFinding(3), byParent)
	if got[0].Err != nil || got[0].ID != held.ID || !errors.Is(got[1].Err, ErrRefilling) || !errors.Is(got[2].Err, ErrRefilling) {
		t.Errorf("one that is held gave %v, one that is not %v, and one by its parent %v", got[0].Err, got[1].Err, got[2].Err)
	}
}
