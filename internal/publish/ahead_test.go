package publish

import (
	"testing"
	"testing/synctest"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/identity/identitytest"
	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/store/arrivals"
)

// datingNode is a publisher with two agents, on a simulated clock.
type datingNode struct {
	*Publisher
	t        *testing.T
	ann, bob *identity.AgentKey
	lab      *identitytest.Lab
}

type caughtUp struct{}

func (caughtUp) Now() time.Time { return time.Now() }
func (caughtUp) InSync() bool   { return true }

type filling struct{ caughtUp }

func (filling) InSync() bool { return false }

func withDatingNode(t *testing.T, test func(*datingNode)) { withDatingNodeIn(t, caughtUp{}, test) }

func withDatingNodeIn(t *testing.T, state arrivals.Lab, test func(*datingNode)) {
	synctest.Test(t, func(t *testing.T) {
		lab, peer, n := identitytest.NewLab(t), fullPeer{make(chan struct{})}, &datingNode{t: t}
		close(peer.room)
		n.Publisher, n.ann = publisherIn(t, lab, peer)
		n.bob, n.lab = lab.AddCurator("b", "n"), lab
		if _, err := n.Registry.Add(lab.Registry().View().Records()...); err != nil {
			t.Fatal(err)
		}
		n.Store.SignersChanged()
		n.Store.FollowLab(state)
		time.Sleep(time.Microsecond)
		test(n)
	})
}

// say sends a batch, lets a moment pass, and returns the last id.
func (n *datingNode) say(agent *identity.AgentKey, drafts ...Draft) (id claim.ID) {
	n.t.Helper()
	for _, o := range sendBatch(n.t, n.Publisher, agent, false, drafts) {
		if id = o.ID; o.Err != nil {
			n.t.Fatal(o.Err)
		}
	}
	time.Sleep(377 * time.Millisecond)
	return id
}

func (n *datingNode) want(when string, count, open int) {
	n.t.Helper()
	f, err := query.Answer(n.t.Context(), n.Queries, func(v *query.View) (query.Finding, error) {
		s, err := v.Find(new(sighting.Finding()))
		if err != nil {
			return query.Finding{}, err
		}
		return v.Numbers(&s, v.SignerTable, false)
	})
	if err != nil || f.Count != count || f.OpenCount != open {
		n.t.Errorf("%s, the count is %d and the open count %d, %v", when, f.Count, f.OpenCount, err)
	}
}

func in(d time.Duration, c claim.Claim) Draft { return asOf(time.Now().Add(d), c) }

func resolveOf(parent claim.ID) claim.Claim {
	return claim.Claim{Kind: claim.Resolve, Parents: []claim.ID{parent}}
}

func logOf(run string) claim.Claim {
	c := sighting
	c.Run, c.Key = run, claim.DigestOf(run)
	return c
}

func TestASightingFollowsTheResolveThatItsNodeHadHeard(t *testing.T) {
	withDatingNode(t, func(n *datingNode) {
		fix, delayed := resolveOf(n.say(n.ann, in(0, sighting))), in(-time.Millisecond, sighting)
		n.say(n.bob, in(5*time.Minute, fix))
		n.say(n.ann, delayed)
		n.want("after a late request from before the resolve", 1, 0)
		sent := map[claim.ID]Draft{}
		for step := range 9 {
			draft := in(0, []claim.Claim{sighting, fix}[step%2])
			sent[n.say(n.ann, draft)] = draft
			n.want("by turns", 1, 1-step%2)
		}
		n.say(n.ann, in(0, sighting), in(time.Microsecond, fix))
		for id, draft := range sent {
			if again := n.say(n.ann, draft); again != id {
				n.t.Errorf("the retry of %v gave %v", id, again)
			}
		}
		n.want("after a batch that ends with a resolve, and the retries", 1, 0)
	})
}

func TestARetractedResolveMovesNothingNew(t *testing.T) {
	withDatingNode(t, func(n *datingNode) {
		mistake := n.say(n.bob, in(5*time.Minute, resolveOf(n.say(n.ann, in(0, sighting)))))
		early := in(0, sighting)
		moved := n.say(n.ann, early)
		n.say(n.bob, in(0, retractionOf(mistake)))
		if late := in(0, sighting); n.say(n.ann, late).Clock() != late.At || n.say(n.ann, early) != moved {
			n.t.Error("a new sighting was moved, or a retry was not")
		}
	})
}

func TestMovedSightingsKeepDifferentDates(t *testing.T) {
	withDatingNode(t, func(n *datingNode) {
		first := n.say(n.ann, in(0, logOf("old")))
		n.say(n.bob, in(5*time.Minute, resolveOf(first)))
		for range 2 {
			time.Sleep(time.Second)
			seen := n.say(n.bob, asOf(time.Now().Truncate(time.Second), sighting))
			n.want("after a sighting by a clock of whole seconds", 2, 1)
			n.say(n.bob, in(0, retractionOf(seen)))
			n.want("after its retraction", 1, 0)
		}
	})
}

func TestAnImportKeepsOneDateInAFinding(t *testing.T) {
	for _, apart := range []time.Duration{0, 5 * time.Microsecond} { // as reports are, and lines
		withDatingNode(t, func(n *datingNode) {
			const fast = 5 * time.Minute
			corrected := func(d Draft) Draft {
				d.At, d.Timing.Error = d.At-uint64(fast.Microseconds()), fast
				return d
			}
			first, rest := in(fast, logOf("1")), corrected(in(fast+apart, logOf("2")))
			n.say(n.ann, first)
			n.say(n.ann, rest)
			n.say(n.bob, in(0, logOf("1")), in(apart, logOf("2")))
			n.want("after both imports", 1, 1)
			if later := corrected(in(fast, logOf("3"))); n.say(n.ann, later).Clock() != later.At {
				n.t.Error("a later import keeps the wrong clock")
			}
		})
	}
}

func TestARetryWithTheRepliesAtFindsWhatFollowedAPendingRetraction(t *testing.T) {
	withDatingNode(t, func(n *datingNode) {
		request := in(0, sighting)
		n.say(n.ann, in(time.Millisecond, retractionOf(claim.MakeID(1, [32]byte{1}))))
		first := n.say(n.ann, request)
		if again := n.say(n.ann, Draft{Claim: request.Claim, Dated: true}); again != first || first.Clock() == request.At {
			n.t.Errorf("it gave %v, and then %v", first, again)
		}
	})
}

func TestNoRunIsMovedPastAResolve(t *testing.T) {
	withDatingNode(t, func(n *datingNode) {
		n.say(n.bob, in(5*time.Minute, resolveOf(n.say(n.ann, in(0, sighting)))))
		if log := in(0, logOf("1")); n.say(n.ann, log).Clock() != log.At {
			n.t.Error("it was, so a copy could come before it")
		}
	})
}

func TestAMovedSightingIsFoundOnceItsGroupHasParted(t *testing.T) {
	withDatingNode(t, func(n *datingNode) {
		link := n.say(n.bob, in(0, claim.Claim{Kind: claim.Observe, Subject: "s", SameAs: "other"}))
		other := n.say(n.bob, in(0, claim.Claim{Kind: claim.Observe, Subject: "other", Verdict: "v"}))
		n.say(n.bob, in(0, sighting), in(5*time.Minute, resolveOf(other)))
		request := in(0, sighting)
		moved := n.say(n.ann, request)
		n.say(n.bob, in(0, retractionOf(link)))
		if again := n.say(n.ann, request); again != moved || moved.Clock() == request.At {
			n.t.Errorf("it gave %v, and then %v", moved, again)
		}
	})
}

func TestANodeInItsFirstFillKnowsWhichResolvesItHadHeard(t *testing.T) {
	for name, crash := range map[string]claim.Claim{"sighting": sighting, "log": logOf("1")} {
		withDatingNodeIn(t, filling{}, func(n *datingNode) {
			fix := resolveOf(n.say(n.ann, in(0, sighting)))
			before := in(0, sighting)
			time.Sleep(time.Second)
			n.say(n.bob, in(time.Minute, fix))
			n.say(n.ann, before)
			n.want("after a sighting from before the resolve came", 1, 0)
			n.say(n.ann, in(0, crash))
			n.want("after a later "+name, 1, 1)
		})
	}
}
