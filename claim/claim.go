// Package claim defines claims, their canonical form, their ids and their
// signatures. docs/formats.md states the same rules for other languages.
//
// Whether a payload is valid depends on its bytes alone: never on a clock, a
// setting or a Unicode table. Text is therefore normalised before signing and
// taken as it is afterwards.
package claim

import (
	"fmt"
	"slices"
)

// Limits of a claim. Sizes are in bytes.
const (
	MaxParents    = 1024
	MaxSubject    = 1 << 10
	MaxVerdict    = 256
	MaxBody       = 64 << 10
	MaxEvidence   = 64
	MaxURI        = 8 << 10
	MaxRun        = 256
	MaxConfidence = 10_000 // a confidence of 1

	// MaxAt is the last microsecond of the year 9999.
	MaxAt = 253_402_300_800_000_000 - 1
	// MaxClock leaves room above MaxAt for any chain of parents, and below overflow.
	MaxClock = 1 << 62
	// MaxPayload is more than a claim at every limit takes.
	MaxPayload = 640 << 10
)

// Kind says how an agent came by a claim.
type Kind uint8

// The kinds of claim.
const (
	Observe Kind = iota + 1 // seen first-hand; the only kind of root
	Relay                   // one parent passed on
	Derive                  // concluded from its parents
	Retract                 // withdraws what its signer said in the finding of its one parent
)

var kindNames = [...]string{Observe: "observe", Relay: "relay", Derive: "derive", Retract: "retract"}

// ParseKind reads a kind's name.
func ParseKind(name string) (Kind, error) {
	if i := slices.Index(kindNames[:], name); i > 0 {
		return Kind(i), nil
	}
	return 0, errKind
}

func (k Kind) String() string {
	if k < Observe || k > Retract {
		return fmt.Sprintf("kind %d", uint8(k))
	}
	return kindNames[k]
}

// Evidence points to something outside the memory. It has a URI, a SHA-256 or both.
type Evidence struct {
	URI    string
	SHA256 []byte
}

// Claim is what an agent signs. A relay has no subject, verdict, body or
// evidence of its own, so it cannot alter its parent's. A retraction has at most
// a body, which says why.
type Claim struct {
	Kind       Kind
	Lab        LabID
	Enrolment  EnrolmentID
	At         uint64 // microseconds since 1970
	Parents    []ID   // ascending
	Subject    string
	Verdict    string
	Body       string
	Evidence   []Evidence
	Confidence *uint16 // in ten-thousandths; nil if not given
	Drop       Drop
	Run        string // which act of observing an observation reports; may be empty
}

// Finding returns the ID of the statement that an observation or derivation makes.
func (c *Claim) Finding() FindingID { return FindingOf(c.Subject, c.Verdict, c.Body) }

// clock returns the clock of a valid claim's ID.
func (c *Claim) clock() uint64 {
	if len(c.Parents) == 0 {
		return c.At
	}
	return max(c.At, c.Parents[len(c.Parents)-1].Clock()+1)
}
