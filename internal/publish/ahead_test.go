package publish

import (
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
)

type filling struct{ caughtUp }

func (filling) InSync() bool { return false }

func withNodeAtLevel4(t *testing.T, test func(*datingNode)) { withNodeAtLevel4In(t, caughtUp{}, test) }

func TestASightingFollowsTheResolveThatItsNodeHadHeard(t *testing.T) {
	withNodeAtLevel4(t, func(n *datingNode) {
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
	withNodeAtLevel4(t, func(n *datingNode) {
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
	withNodeAtLevel4(t, func(n *datingNode) {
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

func TestNoRunIsMovedPastAResolve(t *testing.T) {
	withNodeAtLevel4(t, func(n *datingNode) {
		n.say(n.bob, in(5*time.Minute, resolveOf(n.say(n.ann, in(0, sighting)))))
		if log := in(0, logOf("1")); n.say(n.ann, log).Clock() != log.At {
			n.t.Error("it was, so a copy could come before it")
		}
	})
}

func TestAMovedSightingIsFoundOnceItsGroupHasParted(t *testing.T) {
	withNodeAtLevel4(t, func(n *datingNode) {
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
		withNodeAtLevel4In(t, filling{}, func(n *datingNode) {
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

func TestAFastResolveFromBeforeTheFinalizeHidesNothingAfterIt(t *testing.T) {
	for name, crash := range map[string]claim.Claim{"sighting": sighting, "log": logOf("1")} {
		withNodeAtLevel4(t, func(n *datingNode) {
			fix := resolveOf(n.say(n.ann, in(0, sighting)))
			n.say(n.bob, in(5*time.Minute, fix))
			n.raiseLevel(Version8Level)
			n.say(n.ann, in(0, crash))
			n.want("after a later "+name, 1, 1)
		})
	}
}

func TestAResolveThatListsMovesNoDate(t *testing.T) {
	withDatingNode(t, func(n *datingNode) {
		n.say(n.bob, in(5*time.Minute, resolveOf(n.say(n.ann, in(0, sighting)))))
		if later := in(0, sighting); n.say(n.ann, later).Clock() != later.At {
			n.t.Error("it did")
		}
	})
}
