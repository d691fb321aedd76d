package publish

import (
	"errors"
	"testing"
	"time"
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
