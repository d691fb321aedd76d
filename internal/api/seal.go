package api

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store"
)

// A sealer makes one call's requests into blocks signed by its agent.
type sealer struct {
	*server
	call *call
	// earlier is what a batch has sealed so far, which the store has yet to see. It is nil for a single claim.
	earlier map[claim.ID]*publication
}

// seal returns a publication with a block, or with the error for which it is refused.
func (s *sealer) seal(data []byte, now time.Time) *publication {
	p := new(publication)
	if p.err = s.sealInto(p, data, now); p.err == nil && s.earlier != nil {
		s.earlier[p.id] = p
	}
	return p
}

func (s *sealer) sealInto(p *publication, data []byte, now time.Time) error {
	var r request
	c, err := r.parse(data, now)
	if err != nil {
		return err
	}
	c.Lab, c.Enrolment, p.kind = s.Registry.Lab(), s.call.agent.Enrolment(), c.Kind
	if err := s.checkSecrets(&c); err != nil {
		return err
	}
	if p.block, p.id, err = claim.Seal(c, s.call.agent.Key); err != nil {
		return err
	}
	return s.checkEvidence(&c)
}

// checkSecrets keeps a token from being sent to every machine, for good.
func (s *sealer) checkSecrets(c *claim.Claim) error {
	const cause = "holds the token of one of this node's agents, which every node would then show; take it out"
	for _, text := range [][2]string{{"subject", c.Subject}, {"verdict", c.Verdict}, {"body", c.Body}, {"run", c.Run}} {
		if s.Keyring.HoldsToken(text[1]) {
			return invalid(text[0], cause)
		}
	}
	for i, e := range c.Evidence {
		if s.Keyring.HoldsToken(e.URI) {
			return invalid(fmt.Sprintf("evidence[%d].uri", i), cause)
		}
	}
	return nil
}

// checkEvidence refuses an observation that rests only on what this memory says, which is an echo.
func (s *sealer) checkEvidence(c *claim.Claim) error {
	if c.Kind != claim.Observe || len(c.Evidence) == 0 {
		return nil
	}
	for _, e := range c.Evidence {
		if ours, err := s.isOwnID(e); err != nil || !ours {
			return err
		}
	}
	return invalid("evidence", "is only ids of this memory, so this is no observation: use relay to pass a claim on, "+
		"or derive to conclude from it. If you saw it yourself, give the evidence of your own run")
}

// idInURI finds an id at the end of a URI, as in a link to the page, or before the last part of one of the API's paths.
var idInURI = regexp.MustCompile(`(?:^|[^0-9a-f])([0-9a-f]{16}-)?([0-9a-f]{64})(?:/(?:block|roots|explain|lineage|evidence)?)?(?:\?stale=\w+)?$`)

// isOwnID reports whether a piece of evidence names a claim or a finding, and nothing else.
// A claim's id shows by its form, held here or not; a bare hash must be a known finding's.
func (s *sealer) isOwnID(e claim.Evidence) (bool, error) {
	const hashDigits = 64
	hash := evidenceOf(e).SHA256
	if e.URI != "" {
		if len(e.URI) < hashDigits {
			return false, nil
		}
		found := idInURI.FindStringSubmatch(strings.ToLower(strings.TrimSpace(e.URI)))
		if found == nil || hash != "" && hash != found[2] {
			return false, nil
		}
		if hash = found[2]; found[1] != "" {
			return true, nil
		}
	}
	finding, err := claim.ParseFindingID(hash)
	if err == nil {
		_, _, err = s.Store.Finding(finding)
	}
	if errors.Is(err, store.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}
