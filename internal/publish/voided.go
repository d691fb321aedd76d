package publish

import (
	"fmt"
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/query"
)

// checkVoids refuses a new claim that its date would let escape a void of the present time. No later void is signed for it.
func (s *sealer) checkVoids(p *Outcome, r *Draft) error {
	now := uint64(r.Now.UnixMicro())
	if r.Kind == claim.Relay || max(now, r.At)-min(now, r.At) <= query.DateTolerance {
		return nil
	}
	signer, _ := s.Registry.Signer(s.agent.Enrolment())
	i := slices.IndexFunc(signer.Voids, func(v identity.Void) bool { return v.Covers(now) })
	if i < 0 || slices.ContainsFunc(signer.Voids, func(v identity.Void) bool { return v.Covers(r.At) }) {
		return nil
	}
	if made, err := s.wasMade(p, r); made || err != nil {
		return err
	}
	return fmt.Errorf("%w, %s", ErrVoided, time.UnixMicro(int64(signer.Voids[i].Until)).UTC().Format(time.RFC3339))
}
