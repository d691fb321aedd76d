# 334. What a revoked key signed raised `cited` and lowered `own_evidence`

Found by a model that tested the counts. A stolen key derived Ada's statement from three unrelated claims, and copied her log into a backdated observation. After the
revocation `cited` stayed 4 and `own_evidence` 0.

The index sums the origins beneath all of a finding's claims, and a revocation only took the revoked *roots* out of that sum. The search for
each piece's first giver took every claim.

Now `cited` goes by the finding's unrevoked observations and derivations (`query/cited.go`). The sum still answers unless a revoked enrolment derived the finding. A revoked claim is
never a first giver, and the cache of givers is tied to the records that it was made under. A relay of a revoked derivation adds nothing either, or one
honest relay would keep the stolen key's work alive.

`TestWhatARevokedKeySignedMovesNoNumber` got `[2 0]` for `[1 1]`. The store's oracle and the history checker have the new meaning.

Cost: once a lab has any revocation, a read of a finding with derivations loads its steps, to see who derived it. We did not measure that. Storing the derivers in the index would
avoid it, for a change of format.

`TestRevocationLowersCountsOnEveryNode` had asked for the bug: `cited` 1 for a finding that only the revoked agent had derived. It now asks for 0.

Topic: Counting
