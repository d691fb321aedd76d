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

// checkVoidsByName refuses a new resolve from before the horizon, if a void may name an earlier attempt that has expired.
// This one would get another id, and escape it. Such a void says only between which dates its claims lie.
func (s *sealer) checkVoidsByName(c *claim.Claim) error {
	horizon := s.LabHorizon()
	if c.At >= horizon {
		return nil
	}
	signer, _ := s.Registry.Signer(s.agent.Enrolment())
	var named []claim.ID
	for _, v := range signer.Voids {
		if v.Since <= c.At && c.At <= v.Until {
			named = append(named, v.Named()...)
		}
	}
	if held, err := s.Store.Held(named); err != nil || !slices.Contains(held, 0) {
		return err
	}
	return &ExpiredError{"at", "a void may name an earlier attempt, so have another agent resolve with this time, which", horizon}
}
