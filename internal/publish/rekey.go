package publish

import (
	"math"

	"tallowreach.example/echomem/claim"
)

// A claim's id covers its signer's enrolment. So once an agent has a new key, a retry or a second import would make a second claim,
// which no earlier resolve, void or retraction names. It is answered with the first instead, unless that key is revoked.

// sealInto checks and encodes a draft, and fills in p. The signature is left to signAll.
func (s *sealer) sealInto(p *Outcome, r *Draft) error {
	former := s.formerEnrolments(r)
	if len(former) == 0 {
		return s.sealUnderOneKey(p, r)
	}
	given := *r
	refusal := s.sealUnderOneKey(p, r)
	if refusal == nil {
		if held, err := s.Store.Held([]claim.ID{p.ID}); err != nil || held[0] != 0 {
			return err
		}
	}
	for _, enrolment := range former {
		attempt, draft := *p, given
		if held, err := s.findUnder(enrolment, &attempt, &draft); held || err != nil {
			*p, *r = attempt, draft
			return err
		}
	}
	return refusal
}

// formerEnrolments returns those of the agent's under which a request may have been made. One that is newer than the present key's first use here has none.
func (s *sealer) formerEnrolments(r *Draft) []claim.EnrolmentID {
	former := s.Registry.View().FormerEnrolments(s.agent.Name())
	if len(former) == 0 || !r.Dated && r.Timing == nil {
		return nil
	}
	if latest, _ := s.firstUses.LoadOrStore(s.enrolment, r.believed()); r.At > latest.(uint64) {
		return nil
	}
	return former
}

// findUnder seals a draft as another enrolment would have, and reports whether that claim is held. If so, p has its signed block.
func (s *sealer) findUnder(enrolment claim.EnrolmentID, p *Outcome, r *Draft) (bool, error) {
	then := *s
	then.enrolment, then.moved, then.movedResolves = enrolment, nil, nil
	refusal := then.sealUnderOneKey(p, r)
	if s.entered = then.entered; refusal != nil {
		return false, nil
	}
	blocks, _, err := s.Store.AnyBlocks([]claim.ID{p.ID}, math.MaxInt)
	if len(blocks) > 0 {
		p.block = blocks[0]
	}
	return len(blocks) > 0, err
}
