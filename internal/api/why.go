package api

import (
	"fmt"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/query"
)

// why says why a claim does not stand, and what its agent can do. It quotes no
// text that an agent chose, so it is safe to put before a model as the node's own words.
func why(r *query.Resolved) string {
	if reason := client.Reason(r.Why); !r.Key.IsZero() && (reason == client.Retracted || reason == client.Voided) {
		return fmt.Sprintf("it was %s, or else an earlier claim of its agent with the same key was. "+
			"To stand by it again, publish it with a new key or none; to import a new run of a tool, give --run", reason)
	}
	switch client.Reason(r.Why) {
	case client.Borrowed:
		return "it is borrowed, since it rests on another agent's observation. To count, derive from " +
			"your own observations alone, and list the claims that you only refer to in `about`"
	case client.Copied:
		if r.CopyOf.Origin == "" {
			return "it is a copy of what somebody else saw, or rests on one, and a copy never counts. To count, reproduce it in a run of your own"
		}
		what := "it is a copy, since its run was"
		if r.Kind == claim.Derive {
			what = "it is a copy, since it rests on a run that was"
		}
		by := fmt.Sprintf("%s, in %s", r.CopyOf.Origin, r.CopyOf.ID)
		return what + " counted first for " + by + ", and all who report the same run count once. " +
			"To count, reproduce it in a run of your own, and name the other's report in `about`"
	case client.TooManyRuns:
		return "it rests on over 256 runs, too many to compare with other agents'. Derive it from the few observations that show it"
	case client.RootsWithdrawn:
		return "in a finding that it rests on, all its parents were withdrawn, or have fallen with theirs. Derive it again from claims that stand"
	case client.Retracted:
		return "its agent retracted it, or a claim in its finding, at a later time. To stand by it again, publish it anew"
	case client.Voided:
		return "the lab's authority voided what its agent said at that time"
	case client.Revoked:
		return "its agent's enrolment was revoked"
	}
	return ""
}
