package publish

import (
	"errors"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
)

func TestNoDateEscapesAnOngoingVoidUntilItEnds(t *testing.T) {
	withDatingNode(t, func(n *datingNode) {
		backdated := func(by time.Duration) Draft { return Draft{Claim: in(-by, sighting).Claim, Dated: true} }
		before, during := backdated(2*time.Hour), backdated(time.Hour)
		n.say(n.ann, before)
		void, err := n.lab.Authority.OngoingVoid("a", in(0, sighting).At, in(10*time.Second, sighting).At)
		if _, addErr := n.Registry.Add(void); errors.Join(err, addErr) != nil {
			n.t.Fatal(err, addErr)
		}
		if send(n.t, n.Publisher, n.ann, during)[0].Err == nil {
			n.t.Error("a backdated claim was taken")
		}
		n.say(n.ann, before, in(0, sighting))
		n.say(n.bob, during)
		time.Sleep(10 * time.Second)
		n.say(n.ann, during)
	})
}

func TestNoDateNearThePresentEscapesAnOngoingVoid(t *testing.T) {
	withDatingNode(t, func(n *datingNode) {
		void, err := n.lab.Authority.OngoingVoid("a", in(0, sighting).At, in(time.Second, sighting).At)
		if _, addErr := n.Registry.Add(void); errors.Join(err, addErr) != nil {
			n.t.Fatal(err, addErr)
		}
		for _, by := range []time.Duration{-time.Microsecond, time.Second + time.Microsecond} {
			for _, draft := range []Draft{in(by, sighting), {Claim: in(by, sighting).Claim, Dated: true}} {
				if send(n.t, n.Publisher, n.ann, draft)[0].Err == nil {
					n.t.Errorf("a claim was taken that is dated %v from now, by its at: %t", by, draft.Dated)
				}
			}
		}
	})
}

func TestAVoidedResolveIsNotMadeAgainOnceItHasExpired(t *testing.T) {
	withDatingNode(t, func(n *datingNode) {
		seen := n.say(n.ann, in(0, builtAt(time.Now().Add(-48*time.Hour))))
		fixed := func(ago time.Duration) Draft { return dated(time.Now().Add(-ago), resolveOf(seen)) }
		expired, held, other := fixed(time.Hour), fixed(2*time.Hour), fixed(3*time.Hour)
		voided := n.say(n.ann, held)
		for _, named := range []identity.NamedClaim{{ID: claim.MakeID(seen.Clock()+1, [32]byte{1}), At: expired.At}, {ID: voided, At: held.At}} {
			must(n.Registry.Add(must(n.lab.Authority.VoidNamed("a", []identity.NamedClaim{named}))...))
		}
		n.LabHorizon = horizonAt(time.Now().Add(-time.Minute))
		for range 2 { // with its parent after the horizon, and then before it
			if _, refused := errors.AsType[*ExpiredError](send(n.t, n.Publisher, n.ann, expired)[0].Err); !refused {
				n.t.Error("the resolve was made again")
			}
			n.LabHorizon = horizonAt(time.Now())
		}
		if n.say(n.ann, held) != voided {
			n.t.Error("one that is held has another id")
		}
		held.Body = "another resolve"
		n.say(n.ann, held, other)
		n.say(n.bob, expired)
	})
}
