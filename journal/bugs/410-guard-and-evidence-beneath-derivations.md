# 410. MCP's guard missed evidence beneath an agent's own derivation

Found by a model that tested the clients. [411](411-guard-and-a-cut-uri.md), [413](413-guard-and-a-late-derivation.md) and [414](414-guard-and-withheld-evidence.md) are other ways past the same check.

## How it showed

An agent observed a crash and derived "exploitable" from it, as the manual does. Another read the crash's log in `explain`, and observed "exploitable" with that alone. The count went from 1 to 2.

## Cause

The guard had shortcuts that each guessed where copied evidence could be. It looked beneath derivations only if `cited` was above `count`, which is false for a derivation from one's own work.

## Fix

Each piece is now traced through all of a finding's evidence, withheld pieces included, and beneath every derivation in it. The one shortcut left is exact: if each claim is a relay or a witness's observation, none is a derivation.

The other design was for the server to remember all that it has shown. That misses what an agent read before a restart, or was told by another.

## Test

`TestMCPGuardKnowsAllOfAFindingsEvidence` has a row for each way. Without the fix each was answered "Count 2". Each also shows that one new piece still passes.

## Cost, and what is left

An observation of a finding with repeats or derivations now lists its claims, a page for each 1,000, and explains each derivation. That stops after 3 s, so that a huge lineage cannot keep others from observing, and what lies beyond is not compared.
Beneath a derivation the guard knows one claim of each of the first 25 origins, which is what `explain` shows.

Topic: The API, clients and the page
