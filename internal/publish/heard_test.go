package publish

import (
	"fmt"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
)

func TestALogOrABuildFollowsTheResolveThatItsNodeHadHeard(t *testing.T) {
	for name, crash := range map[string]func() claim.Claim{
		"log":   func() claim.Claim { return logOf(fmt.Sprint(time.Now().UnixMicro())) },
		"build": func() claim.Claim { return builtAt(time.Now()) },
	} {
		withNodeAtLevel4(t, func(n *datingNode) {
			old := crash()
			fix := resolveOf(n.say(n.ann, in(0, old)))
			n.say(n.bob, in(5*time.Minute, fix))
			n.say(n.ann, in(0, old))
			n.want("after the old "+name, 1, 0)
			sent := map[claim.ID]Draft{}
			for range 4 {
				draft := in(0, crash())
				sent[n.say(n.ann, draft)] = draft
				n.want("after a new "+name, 1, 1)
				n.say(n.ann, in(0, fix))
				n.want("after the resolve of a new "+name, 1, 0)
			}
			for id, draft := range sent {
				if n.say(n.ann, draft) != id || n.say(n.ann, Draft{Claim: draft.Claim, Dated: true}) != id {
					t.Errorf("a retry of %v is another claim", id)
				}
			}
		})
	}
}

func TestNoNewLogFollowsARetractedResolve(t *testing.T) {
	withNodeAtLevel4(t, func(n *datingNode) {
		fix := resolveOf(n.say(n.ann, in(0, sighting)))
		n.say(n.bob, in(0, retractionOf(n.say(n.bob, in(5*time.Minute, fix)))))
		n.say(n.ann, in(0, logOf("1")))
		n.say(n.bob, in(0, fix))
		n.want("after a resolve with the right date", 1, 0)
	})
}

func TestNoBuildFollowsAResolveThatIsOnlyALittleAhead(t *testing.T) {
	withNodeAtLevel4(t, func(n *datingNode) {
		n.say(n.bob, in(4*time.Second, resolveOf(n.say(n.ann, in(0, sighting)))))
		n.say(n.ann, in(0, builtAt(time.Now())))
		n.want("on a node whose clock may be that slow", 1, 0)
	})
}

func TestAResolveClosesTheLogsOfItsOwnBatch(t *testing.T) {
	withNodeAtLevel4(t, func(n *datingNode) {
		fix := resolveOf(n.say(n.ann, in(0, sighting)))
		n.say(n.bob, in(5*time.Minute, fix))
		n.say(n.ann, in(0, logOf("1")), in(time.Microsecond, fix))
		n.want("after it", 1, 0)
	})
}

func TestALogThatFollowedAResolveIsFoundOnceItsGroupHasParted(t *testing.T) {
	withNodeAtLevel4(t, func(n *datingNode) {
		link := n.say(n.bob, in(0, claim.Claim{Kind: claim.Observe, Subject: "s", SameAs: "other"}))
		other := n.say(n.bob, in(0, claim.Claim{Kind: claim.Observe, Subject: "other", Verdict: "v"}))
		n.say(n.bob, in(0, sighting), in(5*time.Minute, resolveOf(other)))
		request := in(0, logOf("1"))
		first := n.say(n.ann, request)
		n.say(n.bob, in(0, retractionOf(link)))
		if held, err := n.Queries.Claim(n.say(n.ann, request)); err != nil || held.ID != first || held.AfterResolve == 0 {
			t.Errorf("it gave %v, and then %v after %d: %v", first, held.ID, held.AfterResolve, err)
		}
	})
}

func TestALogFollowsTheMovedResolveOfItsOwnBatch(t *testing.T) {
	withNodeAtLevel4(t, func(n *datingNode) {
		fix := resolveOf(n.say(n.ann, in(0, sighting)))
		n.say(n.bob, in(5*time.Minute, fix))
		batch := []Draft{in(0, logOf("1")), in(time.Microsecond, fix), in(2*time.Microsecond, logOf("2"))}
		last := n.say(n.ann, batch...)
		n.want("after a log, a resolve and a new log", 1, 1)
		if n.say(n.ann, batch...) != last {
			t.Error("a retry is another claim")
		}
		oldCode := builtAt(time.Now().Add(-time.Millisecond))
		n.say(n.ann, in(0, fix), in(time.Microsecond, oldCode))
		n.want("after a further resolve, and a crash of code from before it", 1, 0)
	})
}

func TestABatchsMovesInOneGroupLeaveAnotherAlone(t *testing.T) {
	withNodeAtLevel4(t, func(n *datingNode) {
		other := sighting
		other.Subject = "another bug"
		fix, otherFix := resolveOf(n.say(n.ann, in(0, sighting))), resolveOf(n.say(n.ann, in(0, other)))
		fast := in(5*time.Minute, fix)
		alike := fast
		alike.Parents = otherFix.Parents
		n.say(n.bob, fast, alike)
		var batch []Draft
		for i, c := range []claim.Claim{other, otherFix, other, otherFix, other, otherFix, logOf("1")} {
			batch = append(batch, in(time.Duration(i)*time.Millisecond, c))
		}
		if held, err := n.Queries.Claim(n.say(n.ann, batch...)); err != nil || held.AfterResolve != fast.At {
			t.Errorf("the log follows %d, and its own resolve is of %d: %v", held.AfterResolve, fast.At, err)
		}
	})
}
