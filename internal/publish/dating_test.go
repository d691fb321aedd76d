package publish

import (
	"errors"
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

func withDatingNode(t *testing.T, test func(*datingNode)) {
	withNodeAtLevel4(t, func(n *datingNode) {
		n.raiseLevel(Version8Level)
		test(n)
	})
}

func withNodeAtLevel4In(t *testing.T, state arrivals.Lab, test func(*datingNode)) {
	synctest.Test(t, func(t *testing.T) {
		lab, peer, n := identitytest.NewLab(t), fullPeer{make(chan struct{})}, &datingNode{t: t}
		close(peer.room)
		n.Publisher, n.ann = publisherIn(t, lab, peer)
		n.bob, n.lab = lab.AddCurator("b", "n"), lab
		n.raiseLevel(identity.CountingLevel)
		n.Store.FollowLab(state)
		time.Sleep(time.Microsecond)
		test(n)
	})
}

func (n *datingNode) raiseLevel(to int) {
	level, err := n.lab.Authority.RaiseLevel(to)
	if _, addErr := n.Registry.Add(append(n.lab.Registry().View().Records(), level)...); errors.Join(err, addErr) != nil {
		n.t.Fatal(err, addErr)
	}
	n.Store.SignersChanged()
}

func (n *datingNode) revoke(agent string) {
	if _, err := n.Registry.Add(n.lab.RevokeAgent(agent)); err != nil {
		n.t.Fatal(err)
	}
	n.Store.SignersChanged()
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
