package publish

import (
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/release"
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

// A node that wakes from a pause has several attempts of a request waiting, and catches up while it seals them.
func TestOverlappingAttemptsMakeOneResolve(t *testing.T) {
	withDatingNode(t, func(n *datingNode) {
		observe := func(at uint64) claim.ID {
			return send(n.t, n.Publisher, n.bob, Draft{Claim: claim.Claim{Kind: claim.Observe, Subject: "s", Verdict: "v", At: at}})[0].ID
		}
		resolve := Draft{Claim: claim.Claim{Kind: claim.Resolve, At: 6, Parents: []claim.ID{observe(3)}}, Dated: true, Now: time.Now()}
		var second *Outcome
		first, err := n.Publish(n.t.Context(), Request{
			Agent: n.ann, Drafts: func(seal func(Draft) error) error { return seal(resolve) },
			Charge: func(int) error {
				observe(4)
				second = send(n.t, n.Publisher, n.ann, resolve)[0]
				return nil
			},
		})
		if err != nil || first[0].Err != nil || second.Err != nil || first[0].ID != second.ID {
			n.t.Errorf("the attempts gave %+v and %+v, %v", first[0], second, err)
		}
	})
}

// A retry can know the finding of a resolve that is still pending: here, from an earlier item of its batch.
func TestARetryKeepsTheListOfAPendingResolve(t *testing.T) {
	withDatingNode(t, func(n *datingNode) {
		batch := func(drafts ...Draft) *Outcome {
			return sendBatch(n.t, n.Publisher, n.ann, false, drafts)[len(drafts)-1]
		}
		observe := func(at uint64) {
			batch(Draft{Claim: claim.Claim{Kind: claim.Observe, Subject: "s", Verdict: "v", At: at}})
		}
		observe(2)
		absent := []claim.ID{claim.MakeID(1, [32]byte{1})}
		derive := Draft{Claim: claim.Claim{Kind: claim.Derive, Subject: "s", Verdict: "v", Parents: absent, At: 5}, Dated: true}
		resolveAt := func(at uint64) Draft {
			return Draft{Claim: claim.Claim{Kind: claim.Resolve, At: at, Parents: []claim.ID{batch(derive).ID}}, Dated: true}
		}
		alone, batched := batch(resolveAt(6)), batch(derive, resolveAt(7))
		observe(3)
		for at, first := range map[uint64]*Outcome{6: alone, 7: batched} {
			if again := batch(derive, resolveAt(at)); !first.Pending || again.Err != nil || first.ID != again.ID {
				n.t.Errorf("the resolve dated %d gave %v, and then %v, %v", at, first.ID, again.ID, again.Err)
			}
		}
	})
}

func TestAPendingResolveKeepsItsIDAsTheLevelRises(t *testing.T) {
	for _, first := range []int{identity.CountingLevel, Version8Level} {
		withNodeAtLevel4(t, func(n *datingNode) {
			n.raiseLevel(first)
			resolve := in(0, resolveOf(claim.MakeID(1, [32]byte{1})))
			id := n.say(n.ann, resolve)
			for level := first + 1; level <= release.Level; level++ {
				if n.raiseLevel(level); n.say(n.ann, resolve) != id {
					n.t.Errorf("one from level %d has another id at level %d", first, level)
				}
			}
		})
	}
}
