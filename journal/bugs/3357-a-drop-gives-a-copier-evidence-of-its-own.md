# 3357. A drop gives a copier evidence of its own

Found by a model that tested from outside. A drop raises `own_evidence`: a witness who only repeated another's evidence comes to look independent.

**Steps:** Ann observes a bug three times, each with another log. Bob observes it with her second log as his only evidence, so own_evidence is 1 and
`explain` shows the shared log. Somebody relays the finding today. Set a policy with --keep-count 3, and let the old claims pass the horizon.

**Right:** own_evidence stays 1. It becomes 2, and shared_evidence is empty.

**Promise:** own_evidence is "the counted origins that gave some evidence which no earlier origin gave", "to spot witnesses who copied"
(docs/concepts.md), and "is always exact" (docs/reference/counting.md). Of a kept finding, docs/expiry.md lets only `claims`, `relays` and `cited`
change, and only fall.

**Cause:** retention/marking/deciders.go, keepEnds, keeps the ends of each origin's plain observations, and not the first that gave evidence which
another repeated.

**Fix.** A kept claim with no evidence of its own keeps the claims that first gave it. See [what holds a number down stays](../design/what-holds-a-number-down-stays.md). A copy that is published after the giver has gone still passes for its own, as in [K12](K12-a-copy-of-an-expired-report-counts.md).

**Test.** `TestAClaimWhoseEvidenceAKeptOneOnlyRepeatsStays`.

Topic: Expiry
