package publish

import (
	"errors"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store"
)

func TestARetractionThatMayNotWaitIsRefusedIfItsParentComesTooLateToBeJudged(t *testing.T) {
	for _, batch := range []bool{false, true} {
		withDatingNode(t, func(n *datingNode) {
			seen := in(0, sighting)
			signed := seen.Claim
			signed.Lab, signed.Enrolment = n.Registry.Lab(), n.bob.Enrolment()
			_, id, err := claim.Seal(signed, nil)
			if err != nil {
				n.t.Fatal(err)
			}
			retraction := in(0, retractionOf(id))
			retraction.Now = time.Now()
			outcomes, err := n.Publish(n.t.Context(), Request{
				Agent: n.ann, Batch: batch, RefuseMissing: true, Charge: func(int) error { return nil },
				Drafts: func(seal func(Draft) error) error {
					err := seal(retraction)
					if n.say(n.bob, seen) != id {
						n.t.Error("the parent has another id")
					}
					return err
				},
			})
			if err != nil {
				n.t.Fatal(err)
			}
			if refusal, ok := errors.AsType[*RefusedError](outcomes[0].Err); !ok || !errors.Is(refusal.Cause, store.ErrMissingParents) {
				n.t.Errorf("a retraction of another agent's claim gave %v", outcomes[0].Err)
			}
		})
	}
}
