package query

import "tallowreach.example/echomem/internal/counting"

// Reason says why a claim does not stand.
type Reason string

// The reasons. Where several hold, the first is given.
const (
	Borrowed       Reason = "borrowed" // another origin signed one of its roots
	Revoked        Reason = "revoked"
	Voided         Reason = "voided"
	Retracted      Reason = "retracted"
	TooManyRuns    Reason = "too_many_runs"   // more than standing.MostRuns lie beneath it
	RootsWithdrawn Reason = "roots_withdrawn" // all its parents in some finding are withdrawn, or have fallen with theirs
	Copied         Reason = "copied"          // it is a copy, or in some finding has only copies, or roots whose runs another origin used first
)

var Reasons = map[counting.Status]Reason{
	counting.Retracted: Retracted, counting.Voided: Voided, counting.Revoked: Revoked, counting.Copied: Copied,
	counting.Inert: Borrowed, counting.Overloaded: TooManyRuns, counting.Unfounded: RootsWithdrawn,
}

// Withdrawer says what has withdrawn a claim.
type Withdrawer string

// What can withdraw a claim. Where several have, the first is given.
const (
	ByVoid       Withdrawer = "void"
	ByRetraction Withdrawer = "retraction"
	ByRoots      Withdrawer = "roots"
)

var withdrawers = map[counting.Status]Withdrawer{counting.Voided: ByVoid, counting.Retracted: ByRetraction, counting.Unfounded: ByRoots}

// Original is the earlier standing claim that makes another a copy, and the run that both use. One that calls itself a copy has none.
type Original struct {
	Witness
	Run string
}
