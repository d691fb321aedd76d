package client

import (
	"fmt"
	"time"
)

// Resolution says in a phrase who resolved the finding, and whether it has come back. It is empty if nobody did.
func (f Finding) Resolution() string {
	if f.ResolvedBy == "" {
		return ""
	}
	resolved := fmt.Sprintf("by %s at %s", f.ResolvedBy, f.ResolvedAt.UTC().Format(time.RFC3339))
	if f.OpenCount == 0 {
		return resolved + ", and not seen since"
	}
	if !f.LastAt.IsZero() && f.LastAt.Before(f.ResolvedAt) {
		return fmt.Sprintf("%s, which does not cover some earlier sightings: open count %d", resolved, f.OpenCount)
	}
	return fmt.Sprintf("%s, but seen again since: open count %d", resolved, f.OpenCount)
}

// Copying says in a sentence how many agents have only copies of the finding. It is empty if none has.
func (f Finding) Copying() string {
	if f.Copies == 0 {
		return ""
	}
	return fmt.Sprintf("Agents that have only a copy of what another saw, and do not count: %d.", f.Copies)
}

// Grounds says in a sentence if the finding's derivations have lost observations that they rest on. It is empty if they have not.
func (f Finding) Grounds() string {
	switch {
	case f.CitedUnchecked:
		return "Too much lies beneath its derivations to tell here whether it still stands: explain one of them."
	case f.CitedWithdrawn > 0:
		return fmt.Sprintf("Observers who have withdrawn what its derivations rest on: %d of the %d cited.", f.CitedWithdrawn, f.Cited)
	}
	return ""
}

// Meaning says in a phrase what the status promises.
func (s ClaimStatus) Meaning() string {
	return map[ClaimStatus]string{
		Stored:   "on disk here and, if the lab has one, on a second node",
		Local:    "on this node's disk alone so far; it spreads when a peer is reached",
		Pending:  "waiting for claims that this node lacks; it has no count yet",
		Accepted: "held and verified, with all its ancestors",
		Refused:  "not kept",
	}[s]
}

// Verdict says what claim b adds to claim a: the relation and its meaning, unless b repeats runs of a, which that ignores.
func (c Comparison) Verdict() string {
	switch {
	case c.Copied == NotCompared && c.OnlyB > 0:
		return fmt.Sprintf("%s: %s, but they rest on too many to tell whether b repeats runs of a", c.Relation, c.Relation.Meaning())
	case c.Copied <= 0:
		return fmt.Sprintf("%s: %s", c.Relation, c.Relation.Meaning())
	case c.Copied == c.OnlyB:
		return "copy: b only repeats runs that a rests on, or what others saw, so it is no corroboration"
	}
	return fmt.Sprintf("partly a copy: %d of the %d observations that b adds repeat runs that a rests on, or what others saw", c.Copied, c.OnlyB)
}

// Meaning says in a phrase what claim b adds to claim a.
func (r Relation) Meaning() string {
	return map[Relation]string{
		Echo:        "b rests on no observation that a lacks",
		SameOrigin:  "b rests on new observations, but none by a new observer",
		Independent: "b shares no observation with a, and brings new observers",
		Overlapping: "b shares observations with a, and also brings new observers",
	}[r]
}

// Meaning says in a phrase why an origin is not counted.
func (r Reason) Meaning() string {
	return map[Reason]string{
		Retracted:      "it retracted its claim",
		Voided:         "the authority voided its claim",
		Revoked:        "it was revoked",
		Copied:         "it has only a copy of what another saw",
		Borrowed:       "it concluded it from other agents' observations",
		TooManyRuns:    "its conclusion rests on too many runs to compare",
		RootsWithdrawn: "the claims beneath its conclusion were withdrawn",
	}[r]
}

// Meaning says in a phrase what happened to a claim.
func (w Withdrawal) Meaning() string {
	return map[Withdrawal]string{
		ByRetraction: "its agent retracted it",
		ByVoid:       "the lab's authority voided it",
		ByRoots:      "the claims that it rests on were withdrawn",
	}[w]
}
