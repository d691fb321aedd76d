package publish

import (
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
)

// checkVoids refuses a new claim whose date would let it escape an ongoing void. No further void would be signed for it.
func (s *sealer) checkVoids(p *Outcome, r *Draft) error {
	now := uint64(r.Now.UnixMicro())
	if r.Kind == claim.Relay || r.At == now {
		return nil
	}
	signer, _ := s.Registry.Signer(s.agent.Enrolment())
	i := slices.IndexFunc(signer.Voids, func(v identity.Void) bool { return v.Ongoing && v.Covers(now) })
	if i < 0 || slices.ContainsFunc(signer.Voids, func(v identity.Void) bool { return v.Covers(r.At) }) {
		return nil
	}
	if made, err := s.wasMade(p, r); made || err != nil {
		return err
	}
	end := time.UnixMicro(int64(signer.Voids[i].Until)).Add(time.Second).UTC().Format(time.RFC3339)
	return invalid("at", "would escape the void of all that this agent does until %s; if the claim still holds then, send it again", end)
}
