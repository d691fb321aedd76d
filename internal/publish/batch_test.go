package publish

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/identity/identitytest"
)

// nextItem returns a request that may name the claims and findings of earlier ones.
func nextItem(random *rand.Rand, at time.Time, stated []*Outcome) Draft {
	subject := func() string { return fmt.Sprint("bug ", random.IntN(4)) }
	c := claim.Claim{Kind: claim.Observe, Subject: subject(), Verdict: "v", Run: []string{"", "", "1", "2"}[random.IntN(4)]}
	if len(stated) == 0 {
		return asOf(at, c)
	}
	var finding *claim.FindingID
	switch earlier := stated[random.IntN(len(stated))]; random.IntN(9) {
	case 0:
		c.Verdict, c.Run, c.SameAs = "", "", subject()
	case 1:
		c.Kind, c.Run, c.Parents = claim.Derive, "", []claim.ID{earlier.ID}
	case 2: // which is pending
		c.Kind, c.Run, c.Parents = claim.Derive, "", []claim.ID{claim.MakeID(1, [32]byte{1})}
	case 3:
		c = retractionOf(earlier.ID)
	case 4:
		c = resolveOf(earlier.ID)
	case 5:
		c, finding = claim.Claim{Kind: claim.Resolve}, &earlier.finding
	}
	draft := asOf(at, c)
	draft.Finding = finding
	return draft
}

func TestABatchMakesTheClaimsThatSinglePublishesWould(t *testing.T) {
	lab, peer := identitytest.NewLab(t), fullPeer{make(chan struct{})}
	close(peer.room)
	lab.Keep(must(lab.Authority.RaiseLevel(Version8Level)))
	lab.AddNode("n", "127.0.0.1:1")
	agent := lab.AddCurator("a", "n")
	for seed := range uint64(60) {
		singly, together := publisherOf(t, lab, peer), publisherOf(t, lab, peer)
		random, began, refuseMissing := rand.New(rand.NewPCG(seed, 0)), time.Now(), seed%2 == 1
		var drafts []Draft
		var want, stated []*Outcome
		for i := range 25 {
			drafts = append(drafts, nextItem(random, began.Add(time.Duration(i)*time.Microsecond), stated))
			o := sendBatch(t, singly, agent, refuseMissing, drafts[i:])[0]
			if want = append(want, o); o.Err == nil && o.kind.States() {
				stated = append(stated, o)
			}
		}
		held := random.IntN(10)
		sendBatch(t, together, agent, refuseMissing, drafts[:held])
		for _, attempt := range []string{"first", "second"} {
			for i, got := range sendBatch(t, together, agent, refuseMissing, drafts[held:]) {
				if w := want[held+i]; w.Err == nil && (got.Err != nil || got.ID != w.ID) || attempt == "first" && w.Err != nil && got.Err == nil {
					t.Fatalf("seed %d, %s attempt: item %d, of the kind %s, gave %v, %v; alone it gave %v, %v", seed, attempt, held+i, w.kind, got.ID, got.Err, w.ID, w.Err)
				}
			}
		}
	}
}

func TestABatchThatMayNotWaitCitesAcrossItsResolve(t *testing.T) {
	withDatingNode(t, func(n *datingNode) {
		seen := n.say(n.ann, in(0, sighting))
		later := dated(time.Now(), crashOf(""))
		_, id := sealedBy(n, n.ann, later.Claim)
		relay := in(time.Second, claim.Claim{Kind: claim.Relay, Parents: []claim.ID{id}})
		batch := []Draft{relay, in(0, sighting), in(time.Second, resolveOf(seen)), in(time.Second, resolveOf(id)), later}
		if outcomes := sendBatch(n.t, n.Publisher, n.ann, true, batch); slices.ContainsFunc(outcomes, func(o *Outcome) bool { return o.Err != nil || o.Pending }) {
			n.t.Errorf("it gave %+v, %+v and %+v", outcomes[0], outcomes[2], outcomes[3])
		}
		n.want("after the batch", 1, 0)
	})
}

func sealedBy(n *datingNode, agent *identity.AgentKey, c claim.Claim) (claim.Block, claim.ID) {
	c.Lab, c.Enrolment = n.Registry.Lab(), agent.Enrolment()
	block, id, err := claim.Seal(c, agent.Key)
	if err != nil {
		n.t.Fatal(err)
	}
	return block, id
}

func TestABatchIsChargedOnceAndOwesWhatItsResolvesGain(t *testing.T) {
	withDatingNode(t, func(n *datingNode) {
		charges, paid := 0, 0
		drafts := []Draft{in(0, sighting), in(time.Microsecond, sighting), in(time.Millisecond, claim.Claim{Kind: claim.Resolve})}
		drafts[2].Finding = new(sighting.Finding())
		outcomes := must(n.Publish(n.t.Context(), Request{
			Agent: n.ann, Batch: true, Owe: func(bytes int) { paid += bytes },
			Charge: func(bytes int) error {
				charges, paid = charges+1, paid+bytes
				return nil
			},
			Drafts: func(seal func(Draft) error) error {
				for _, d := range drafts {
					d.Now = time.Now()
					_ = seal(d) // its outcome has the error
				}
				return nil
			},
		}))
		for _, o := range outcomes {
			paid -= o.Block.Size()
		}
		if charges != 1 || paid != 0 {
			n.t.Errorf("it was charged %d times, and paid %d bytes too many", charges, paid)
		}
	})
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
