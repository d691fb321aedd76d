package claim

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"unicode/utf8"
)

// FieldError says which field makes a claim invalid, and why.
type FieldError struct{ Field, Cause string }

func (e *FieldError) Error() string { return e.Field + ": " + e.Cause }

func fieldErrorf(field, format string, args ...any) error {
	return &FieldError{field, fmt.Sprintf(format, args...)}
}

const tooLong = "is %d bytes; the limit is %d"

var errKind = fieldErrorf("kind", "must be observe, relay, derive, retract or resolve")

// validate checks every rule but the encoding of text, which checkText and the decoder check.
func (c *Claim) validate() error {
	switch {
	case c.Kind < Observe || c.Kind > Resolve:
		return errKind
	case c.At > MaxAt:
		return fieldErrorf("at", "must lie between 1970 and 9999")
	case c.Confidence != nil && *c.Confidence > MaxConfidence:
		return fieldErrorf("confidence", "must lie between 0 and 1")
	case c.Run != "" && c.Kind != Observe:
		return fieldErrorf("run", "only an observation names a run")
	case c.Drop != Drop{} && c.Kind != Relay:
		return fieldErrorf("drop", "only a relay can drop parts")
	case len(c.Run) > MaxRun:
		return fieldErrorf("run", tooLong, len(c.Run), MaxRun)
	case len(c.Body) > MaxBody:
		return fieldErrorf("body", tooLong, len(c.Body), MaxBody)
	}
	if err := c.validateParents(); err != nil {
		return err
	}
	if c.After >= MaxClock || c.After != 0 && (c.After < c.At || c.Kind == Relay) {
		return fieldErrorf("after", "must be a clock from at on, and not in a relay")
	}
	if err := c.validateAbout(); err != nil {
		return err
	}
	if c.Version() >= 6 {
		if err := cmp.Or(c.validateVersion6(), c.validateVersion7()); err != nil {
			return err
		}
	}
	switch c.Kind {
	case Relay:
		return c.validateRelay()
	case Retract:
		return c.validateBodyAlone("a retraction takes only its parent, and a body that says why")
	case Resolve:
		return c.validateBodyAlone("a resolve takes only its parent, and a body that says how")
	default:
		return c.validateStatement()
	}
}

func (c *Claim) validateParents() error {
	n := len(c.Parents)
	switch {
	case c.Kind == Observe && n != 0:
		return fieldErrorf("parents", "an observation has no parents; use relay or derive for what others said")
	case c.Kind == Relay && n != 1:
		return fieldErrorf("parents", "a relay has exactly one parent, not %d", n)
	case c.Kind == Retract && n != 1:
		return fieldErrorf("parents", "a retraction has exactly one parent, not %d", n)
	case c.Kind == Resolve && n != 1:
		return fieldErrorf("parents", "a resolve has exactly one parent, not %d", n)
	case c.Kind == Derive && (n == 0 || n > MaxParents):
		return fieldErrorf("parents", "a derivation has 1 to %d parents, not %d", MaxParents, n)
	case n > 0 && c.Parents[n-1].Clock() >= MaxClock:
		return fieldErrorf("parents", "no claim can have the clock of %s", c.Parents[n-1])
	}
	return ascending("parents", c.Parents)
}

func (c *Claim) validateAbout() error {
	switch n := len(c.About); {
	case n == 0:
		return nil
	case !c.Kind.States():
		return fieldErrorf("about", "only an observation or a derivation is about other claims")
	case n > MaxAbout:
		return fieldErrorf("about", "has %d ids; the limit is %d", n, MaxAbout)
	case c.About[n-1].Clock() >= MaxClock:
		return fieldErrorf("about", "no claim can have the clock of %s", c.About[n-1])
	}
	return ascending("about", c.About)
}

func (c *Claim) validateVersion6() error {
	const statementsOnly, observationsOnly = "only an observation or a derivation has one", "only an observation has one"
	switch {
	case c.ByOwnTime && c.Kind != Retract:
		return fieldErrorf("kind", "only a retraction goes by its own time")
	case !c.Report.IsZero() && c.Run == "":
		return fieldErrorf("report", "names a report of an observation's run, so give run too")
	case !c.Key.IsZero() && !c.Kind.States():
		return fieldErrorf("key", statementsOnly)
	case c.Method != "" && !c.Kind.States():
		return fieldErrorf("method", statementsOnly)
	case len(c.Method) > MaxMethod:
		return fieldErrorf("method", tooLong, len(c.Method), MaxMethod)
	case c.BuiltAt != 0 && c.Kind != Observe:
		return fieldErrorf("built_at", observationsOnly)
	case c.BuiltAt > c.At:
		return fieldErrorf("built_at", "must not be later than at, since the code was there to be tested")
	case c.SameAs == "":
		return nil
	case c.Kind != Observe:
		return fieldErrorf("same_as", observationsOnly)
	case len(c.SameAs) > MaxSubject:
		return fieldErrorf("same_as", tooLong, len(c.SameAs), MaxSubject)
	case c.SameAs == c.Subject:
		return fieldErrorf("same_as", "must be another subject")
	case c.Verdict != "":
		return fieldErrorf("verdict", "must be left out, since same_as is the statement")
	}
	return nil
}

func (c *Claim) validateVersion7() error {
	switch {
	case !c.Line.IsZero() && c.Kind == Relay:
		return fieldErrorf("line", "a relay has none")
	case !c.Line.IsZero() && c.Kind == Retract && !c.ByOwnTime:
		return fieldErrorf("line", "a retraction that goes by its id has none")
	case c.AfterResolve != 0 && (c.Kind != Observe || c.AfterResolve < c.At || c.AfterResolve > MaxAt):
		return fieldErrorf("after_resolve", "must be a time from at on, and only in an observation")
	case c.Copy && c.Kind != Observe:
		return fieldErrorf("copy", "only an observation can be one")
	case c.FixedAt != 0 && (c.Kind != Resolve || c.FixedAt > MaxAt):
		return fieldErrorf("fixed_at", "must be a time before the year 10000, and only in a resolve")
	case c.Seen != "" && (c.Kind != Resolve || !c.Seen.isValid()):
		return fieldErrorf("seen", "must be at most %d spans in order, and only in a resolve", 2*MaxSeenDates)
	case c.Named != "" && (c.Seen == "" || !c.Named.isValid()):
		return fieldErrorf("named", "must be a date and at most %d short ids in order, and only beside seen", MaxNamed)
	}
	return nil
}

func ascending(field string, ids []ID) error {
	for i := 1; i < len(ids); i++ {
		if ids[i-1].Compare(ids[i]) >= 0 {
			return fieldErrorf(field, "must ascend without repeats")
		}
	}
	return nil
}

func (c *Claim) validateRelay() error {
	const cause = "a relay inherits this from its parent; use derive to say something new"
	switch {
	case c.Subject != "":
		return fieldErrorf("subject", cause)
	case c.Verdict != "":
		return fieldErrorf("verdict", cause)
	case c.Body != "":
		return fieldErrorf("body", cause)
	case len(c.Evidence) != 0:
		return fieldErrorf("evidence", cause)
	}
	return nil
}

func (c *Claim) validateBodyAlone(cause string) error {
	switch {
	case c.Subject != "":
		return &FieldError{"subject", cause}
	case c.Verdict != "":
		return &FieldError{"verdict", cause}
	case len(c.Evidence) != 0:
		return &FieldError{"evidence", cause}
	case c.Confidence != nil:
		return &FieldError{"confidence", cause}
	}
	return nil
}

func (c *Claim) validateStatement() error {
	switch {
	case c.Subject == "":
		return fieldErrorf("subject", "is required")
	case len(c.Subject) > MaxSubject:
		return fieldErrorf("subject", tooLong, len(c.Subject), MaxSubject)
	case len(c.Verdict) > MaxVerdict:
		return fieldErrorf("verdict", tooLong, len(c.Verdict), MaxVerdict)
	case c.Verdict == "" && c.Body == "" && c.SameAs == "":
		return fieldErrorf("body", "is required where there is no verdict")
	case len(c.Evidence) > MaxEvidence:
		return fieldErrorf("evidence", "has %d items; the limit is %d", len(c.Evidence), MaxEvidence)
	}
	for i, e := range c.Evidence {
		switch {
		case e.URI == "" && len(e.SHA256) == 0:
			return fieldErrorf(fmt.Sprintf("evidence[%d]", i), "needs a uri or a sha256")
		case len(e.URI) > MaxURI:
			return fieldErrorf(fmt.Sprintf("evidence[%d].uri", i), tooLong, len(e.URI), MaxURI)
		case len(e.SHA256) != 0 && len(e.SHA256) != sha256.Size:
			return fieldErrorf(fmt.Sprintf("evidence[%d].sha256", i), "must be 64 hex digits")
		}
	}
	return nil
}

// checkText refuses text that CBOR cannot carry.
func (c *Claim) checkText() error {
	const cause = "is not UTF-8"
	switch {
	case !utf8.ValidString(c.Subject):
		return fieldErrorf("subject", cause)
	case !utf8.ValidString(c.Verdict):
		return fieldErrorf("verdict", cause)
	case !utf8.ValidString(c.Body):
		return fieldErrorf("body", cause)
	case !utf8.ValidString(c.Run):
		return fieldErrorf("run", cause)
	case !utf8.ValidString(c.Method):
		return fieldErrorf("method", cause)
	case !utf8.ValidString(c.SameAs):
		return fieldErrorf("same_as", cause)
	}
	for i, e := range c.Evidence {
		if !utf8.ValidString(e.URI) {
			return fieldErrorf(fmt.Sprintf("evidence[%d].uri", i), cause)
		}
	}
	return nil
}
