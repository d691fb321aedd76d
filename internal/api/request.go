package api

import (
	"encoding/hex"
	"fmt"
	"math"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/mesh/clocks"
	"tallowreach.example/echomem/internal/publish"
)

// request is client.Request as it was sent: it tells an empty field from an absent or null one.
type request struct {
	Kind       string            `json:"kind"`
	Parents    []string          `json:"parents"`
	About      []string          `json:"about"`
	Finding    *string           `json:"finding"`
	Run        *string           `json:"run"`
	Report     string            `json:"report"`
	Copy       bool              `json:"copy"`
	Key        string            `json:"key"`
	Line       string            `json:"line"`
	Method     string            `json:"method"`
	Subject    *string           `json:"subject"`
	SameAs     *string           `json:"same_as"`
	Verdict    *string           `json:"verdict"`
	Body       *string           `json:"body"`
	Evidence   []client.Evidence `json:"evidence"`
	Confidence *float64          `json:"confidence"`
	Drop       []string          `json:"drop"`
	At         *string           `json:"at"`
	DefaultAt  *string           `json:"default_at"`
	BuiltAt    *string           `json:"built_at"`

	timing *publish.Timing // of DefaultAt, if that was used
}

// draftOf reads a claim that an agent asks for.
func draftOf(data []byte, now time.Time) publish.Draft {
	var r request
	d := publish.Draft{Now: now}
	if d.Claim, d.Err = r.parse(data, now); d.Err == nil && r.Finding != nil {
		d.Finding = new(claim.FindingID)
		*d.Finding, d.Err = parseFindingID("finding", *r.Finding)
	}
	d.Dated, d.Timing = r.At != nil, r.timing
	return d
}

// CheckRequest refuses a request that any node would, whatever it holds.
func CheckRequest(data []byte, now time.Time) error {
	d := draftOf(data, now)
	if d.Err == nil && d.Finding != nil && d.Kind == claim.Resolve { // what the finding would give has a stand-in
		d.Parents = []claim.ID{claim.MakeID(1, *d.Finding)}
	} else if d.Err == nil && d.Finding != nil {
		d.Subject, d.Verdict = "subject", "verdict"
	}
	if d.Err == nil {
		d.ByOwnTime = d.Kind == claim.Retract
		_, _, d.Err = claim.Seal(d.Claim, nil)
	}
	return d.Err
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
	c.Report, c.Key, c.Line = claim.DigestOf(r.Report), claim.DigestOf(r.Key), claim.DigestOf(r.Line)
	c.Method, c.Copy = r.Method, r.Copy
	c.SameAs = orEmpty(r.SameAs)
	if c.Parents, err = parseIDs("parents", r.Parents, claim.ParseID); err != nil {
		return c, err
	}
	if c.About, err = parseIDs("about", r.About, claim.ParseAbout); err != nil {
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
	if c.BuiltAt, err = r.builtAt(); err != nil {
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
		return invalid("finding", "is its parent's; only an observation, a derivation or a resolve can name one")
	case r.Finding == nil && kind == claim.Resolve && len(r.Parents) == 0:
		return invalid("parents", "a resolve needs one claim as its parent, or else the id of a finding")
	case r.Finding != nil && kind == claim.Resolve && len(r.Parents) > 0:
		return invalid("finding", "stands in place of a resolve's parent, so give one or the other")
	case r.Finding != nil && (r.Subject != nil || r.Verdict != nil):
		return invalid("finding", "stands in place of subject and verdict, so leave them out")
	case r.SameAs != nil && kind != claim.Observe:
		return invalid("same_as", "only an observation has one")
	case r.SameAs != nil && r.Finding != nil:
		return invalid("same_as", "goes with subject; leave it out to join a link by its finding")
	case r.SameAs != nil && claim.NormalSubject(*r.SameAs) == "":
		return invalid("same_as", "is blank")
	case r.Report != "" && orEmpty(r.Run) == "":
		return invalid("report", "names a report of an observation's run, so give run too")
	case r.Key != "" && !kind.States():
		return invalid("key", "only an observation or a derivation has one")
	case len(r.Report) > claim.MaxRun:
		return invalid("report", "is %d bytes; the limit is %d", len(r.Report), claim.MaxRun)
	case len(r.Key) > claim.MaxRun:
		return invalid("key", "is %d bytes; the limit is %d", len(r.Key), claim.MaxRun)
	case len(r.Line) > claim.MaxRun:
		return invalid("line", "is %d bytes; the limit is %d", len(r.Line), claim.MaxRun)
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

func parseIDs(field string, texts []string, parse func(string) (claim.ID, error)) (ids []claim.ID, err error) {
	for i, text := range texts {
		id, err := parse(text)
		if err != nil {
			return nil, invalid(fmt.Sprintf("%s[%d]", field, i), "%v", err)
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

func (r *request) builtAt() (uint64, error) {
	if r.BuiltAt == nil {
		return 0, nil
	}
	built, err := parseTime("built_at", *r.BuiltAt)
	if err == nil && built.UnixMicro() <= 0 {
		err = invalid("built_at", "must lie after the start of 1970; leave it out if the time is not known")
	}
	return uint64(built.UnixMicro()), err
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
	if r.At == nil {
		at, r.timing = putRight(at, now)
	}
	switch {
	case err != nil:
		return 0, err
	case at.Unix() < 0:
		return 0, invalid(field, "must not lie before 1970")
	case r.At != nil: // a default time is judged once it is known what an earlier attempt was given
		err = publish.CheckAhead(field, at, now)
	}
	return uint64(at.UnixMicro()), err
}

// putRight corrects a default_at that a client seems to have read from this machine's clock while that is wrong.
func putRight(at, now time.Time) (time.Time, *publish.Timing) {
	own, timing := time.Now().Round(0), &publish.Timing{Given: uint64(at.UnixMicro())}
	if wrong := own.Sub(now); wrong.Abs() > clocks.Tolerance {
		timing.Error = wrong.Round(time.Second)
	}
	if at.Sub(own).Abs() < at.Sub(now).Abs() || at.After(now.Add(publish.MaxAhead)) {
		at = at.Add(-timing.Error)
	}
	return at, timing
}
