package publish

import (
	"encoding/hex"
	"errors"
	"regexp"
	"strings"

	"tallowreach.example/echomem/claim"
)

// checkEvidence refuses an observation that rests only on what this memory says, which is an echo.
func (s *sealer) checkEvidence(c *claim.Claim, asSpelt bool) error {
	if c.Kind != claim.Observe || len(c.Evidence) == 0 {
		return nil
	}
	var unsure error
	for _, e := range c.Evidence {
		if ours, err := s.isOwnID(e, c, asSpelt); errors.Is(err, ErrEchoUnknown) {
			unsure = err
		} else if err != nil || !ours {
			return err
		}
	}
	if unsure != nil {
		return unsure
	}
	return invalid("evidence", "is only ids of this memory, so this is no observation: use relay to pass a claim on, "+
		"or derive to conclude from it. If you saw it yourself, give the evidence of your own run, and put these ids in `about`")
}

// idInURI finds an id at the end of a URI, as in a link to the page, or before the last part of one of the API's paths.
var idInURI = regexp.MustCompile(`(?:^|[^0-9a-f])([0-9a-f]{16}-)?([0-9a-f]{64})(?:/(?:block|roots|explain|lineage|evidence)?)?(?:\?stale=\w+)?$`)

// isOwnID reports whether a piece of evidence names a claim or a finding, and nothing else.
// A claim's id shows by its form, held here or not; a bare hash must be a known finding's, or that
// of a claim in the finding that c joins. A store that is filling cannot rule out either.
func (s *sealer) isOwnID(e claim.Evidence, c *claim.Claim, asSpelt bool) (bool, error) {
	const hashDigits = 64
	hash := hex.EncodeToString(e.SHA256)
	if e.URI != "" {
		if len(e.URI) < hashDigits {
			return false, nil
		}
		found := idInURI.FindStringSubmatch(strings.ToLower(strings.TrimSpace(e.URI)))
		if found == nil || hash != "" && hash != found[2] {
			return false, nil
		}
		hash = found[2]
		if found[1] != "" {
			return true, nil
		}
	}
	finding, err := claim.ParseFindingID(hash)
	if err != nil {
		return false, err
	}
	if ours, err := s.Queries.HasFinding(finding); ours || err != nil {
		return ours, err
	}
	ours, err := s.Queries.HasHash(statedFinding(*c, asSpelt), finding)
	if !ours && err == nil && (s.doubted || s.lacksShown()) {
		err = ErrEchoUnknown
	}
	return ours, err
}
