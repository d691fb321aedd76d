// Package claim defines claims, their canonical form, their ids and their
// signatures. docs/reference/formats.md states the same rules for other languages.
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
	MaxAbout      = 16
	MaxSubject    = 1 << 10
	MaxVerdict    = 256
	MaxBody       = 64 << 10
	MaxEvidence   = 64
	MaxURI        = 8 << 10
	MaxRun        = 256
	MaxMethod     = 128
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
	Resolve                 // says that the finding of its one parent is dealt with
)

var kindNames = [...]string{Observe: "observe", Relay: "relay", Derive: "derive", Retract: "retract", Resolve: "resolve"}

// ParseKind reads a kind's name.
func ParseKind(name string) (Kind, error) {
	if i := slices.Index(kindNames[:], name); i > 0 {
		return Kind(i), nil
	}
	return 0, errKind
}

func (k Kind) String() string {
	if k < Observe || k > Resolve {
		return fmt.Sprintf("kind %d", uint8(k))
	}
	return kindNames[k]
}

// States reports whether claims of this kind make a statement of their own.
func (k Kind) States() bool { return k == Observe || k == Derive }

// Evidence points to something outside the memory. It has a URI, a SHA-256 or both.
type Evidence struct {
	URI    string
	SHA256 []byte
}

// Claim is what an agent signs. A relay has no subject, verdict, body or
// evidence of its own, so it cannot alter its parent's. A retraction or a resolve has at most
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
	// About lists, in ascending order, claims that an observation or derivation concerns but does
	// not rest on. They are no parents: they need not exist, and affect no count and no clock.
	About []ID
	// After, unless it is 0, is a clock that the claim's must pass. It lets a claim follow one that was dated in the
	// future, and keep its own true At.
	After uint64

	// ByOwnTime makes a retraction withdraw its parent and whatever has a lower OwnTime. Without it, it goes by id.
	ByOwnTime bool
	// Report names one of the reports that an observation's Run made, such as a file.
	Report Digest
	// Key names what an observation or derivation repeats. It is withdrawn if its origin's earlier claim of that was.
	Key Digest
	// Method names the tool or model behind an observation or derivation.
	Method string
	// SameAs is a second subject, which an observation says is the same bug as its first.
	SameAs string
	// BuiltAt, unless it is 0, is the time of the code that an observation tested.
	BuiltAt uint64

	// Line names the line of a file from which any claim but a relay was imported. No count reads it.
	Line Digest
	// AfterResolve, unless it is 0, is the At of a resolve that an observation is later than, though its own times are not.
	AfterResolve uint64

	// Copy says that an observation reports what somebody else saw, such as another agent's crash log. It is no witness.
	Copy bool
	// FixedAt, unless it is 0, is the time of the code that a resolve calls fixed, as BuiltAt is that of the code tested.
	FixedAt uint64
	// Seen is the dates of the sightings that a resolve closes, and Named the claims themselves.
	Seen  Seen
	Named Named
}

// Reopens returns the latest At that a resolve can have, and leave an observation open. It is 0 if the observation's At decides.
func (c *Claim) Reopens() uint64 { return max(c.BuiltAt, c.AfterResolve) }

// Finding returns the ID of the statement that an observation or derivation makes.
func (c *Claim) Finding() FindingID {
	if c.SameAs != "" {
		return FindingOfPair(c.Subject, c.SameAs)
	}
	return FindingOf(c.Subject, c.Verdict, c.Body)
}

// Pair returns the Subject and SameAs of the claim's finding. A link's has the lesser first, whichever way it was stated.
func (c *Claim) Pair() (subject, sameAs string) {
	if c.SameAs != "" && c.SameAs < c.Subject {
		return c.SameAs, c.Subject
	}
	return c.Subject, c.SameAs
}

// OwnTime is the claim's place among those of its origin. Unlike the clock of its id, no parent raises it.
func (c *Claim) OwnTime() uint64 {
	if c.After != 0 {
		return c.After + 1
	}
	return c.At
}

// clock returns the clock of a valid claim's ID.
func (c *Claim) clock() uint64 {
	if len(c.Parents) == 0 {
		return c.OwnTime()
	}
	return max(c.OwnTime(), c.Parents[len(c.Parents)-1].Clock()+1)
}
