package api

import (
	"encoding/hex"
	"fmt"
	"math"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
)

// maxAhead is how far a claim's time may lie beyond this node's clock.
const maxAhead = 10 * time.Minute

// request is client.Request as it was sent: it tells an empty field from an absent or null one.
type request struct {
	Kind       string            `json:"kind"`
	Parents    []string          `json:"parents"`
	Finding    *string           `json:"finding"`
	Run        *string           `json:"run"`
	Subject    *string           `json:"subject"`
	Verdict    *string           `json:"verdict"`
	Body       *string           `json:"body"`
	Evidence   []client.Evidence `json:"evidence"`
	Confidence *float64          `json:"confidence"`
	Drop       []string          `json:"drop"`
	At         *string           `json:"at"`
	DefaultAt  *string           `json:"default_at"`
}

// parse reads JSON into r, and turns it into an unsigned claim. It checks what
// only the request shows; claim.Seal checks the rest.
func (r *request) parse(data []byte, now time.Time) (c claim.Claim, err error) {
	if len(data) > maxClaimBytes {
		return c, tooLarge(maxClaimBytes)
	}
	if err = decode(data, r); err != nil {
		return c, err
	}
	if c.Kind, err = claim.ParseKind(r.Kind); err != nil {
		return c, err
	}
	if err = r.checkFieldsOf(c.Kind); err != nil {
		return c, err
	}
	c.Subject, c.Verdict, c.Body, c.Run = orEmpty(r.Subject), orEmpty(r.Verdict), orEmpty(r.Body), orEmpty(r.Run)
	if c.Parents, err = r.parents(); err != nil {
		return c, err
	}
	if c.Evidence, err = r.evidence(); err != nil {
		return c, err
	}
	if c.Confidence, err = r.confidence(); err != nil {
		return c, err
	}
	if c.Drop, err = claim.ParseDrop(r.Drop); err != nil {
		return c, err
	}
	c.At, err = r.at(now)
	return c, err
}

func orEmpty(text *string) string {
	if text == nil {
		return ""
	}
	return *text
}

// checkFieldsOf refuses fields that the kind cannot have, even where they would leave no trace in the payload.
func (r *request) checkFieldsOf(kind claim.Kind) error {
	const inherited = "a relay inherits this from its parent; use drop to distrust it, or derive to say something new"
	switch {
	case kind != claim.Relay && len(r.Drop) > 0:
		return invalid("drop", "only a relay can drop parts")
	case r.Finding != nil && (kind == claim.Relay || kind == claim.Retract):
		return invalid("finding", "is its parent's; only an observation or a derivation can name one")
	case r.Finding != nil && (r.Subject != nil || r.Verdict != nil):
		return invalid("finding", "stands in place of subject and verdict, so leave them out")
	case kind != claim.Relay:
		return nil
	case r.Subject != nil:
		return invalid("subject", inherited)
	case r.Verdict != nil:
		return invalid("verdict", inherited)
	case r.Body != nil:
		return invalid("body", inherited)
	case r.Evidence != nil:
		return invalid("evidence", inherited)
	}
	return nil
}

func (r *request) parents() (ids []claim.ID, err error) {
	for i, text := range r.Parents {
		id, err := claim.ParseID(text)
		if err != nil {
			return nil, invalid(fmt.Sprintf("parents[%d]", i), "%v", err)
		}
		ids = append(ids, id)
	}
	return ids, nil
}

func (r *request) evidence() ([]claim.Evidence, error) {
	evidence := make([]claim.Evidence, len(r.Evidence))
	for i, e := range r.Evidence {
		hash, err := hex.DecodeString(e.SHA256)
		if err != nil {
			return nil, invalid(fmt.Sprintf("evidence[%d].sha256", i), "must be 64 hex digits")
		}
		evidence[i] = claim.Evidence{URI: e.URI, SHA256: hash}
	}
	return evidence, nil
}

func (r *request) confidence() (*uint16, error) {
	switch {
	case r.Confidence == nil:
		return nil, nil
	case *r.Confidence < 0 || *r.Confidence > 1:
		return nil, invalid("confidence", "must lie between 0 and 1")
	}
	return new(uint16(math.Round(*r.Confidence * claim.MaxConfidence))), nil
}

func (r *request) at(now time.Time) (uint64, error) {
	field, text := "at", r.At
	if text == nil {
		field, text = "default_at", r.DefaultAt
	}
	if text == nil {
		return uint64(now.UnixMicro()), nil
	}
	at, err := parseTime(field, *text)
	switch {
	case err != nil:
		return 0, err
	case at.Unix() < 0:
		return 0, invalid(field, "must not lie before 1970")
	case at.After(now.Add(maxAhead)):
		return 0, invalid(field, "is over 10 minutes ahead of this node's clock, which reads %s", now.UTC().Format(time.RFC3339))
	}
	return uint64(at.UnixMicro()), nil
}
