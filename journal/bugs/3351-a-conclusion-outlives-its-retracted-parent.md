# 3351. A conclusion outlives its retracted parent

Found by a model that tested from outside. A conclusion goes on counting after its only parent is retracted, if that parent is a derivation.

**Steps:** two agents each observe a crash, derive "controls-pc" from it, and derive "exploitable" from that. Each finds that "controls-pc" was wrong,
and retracts it. The crashes are still true, so they leave those alone, as MCP's retract tells them to.

**Right:** "exploitable" falls from 2 to 0, as it does when the parent is an observation. Or the retraction says what it has left standing. It stays
at 2 with "stands": true, cited_withdrawn is 0, and `explain` names nothing that is withdrawn.

**Promise:** "A claim's parents are what it would fall without." (docs/concepts.md). MCP's derive says of parents: "it would fall without them".
docs/reference/counting.md speaks only of roots, so the two pages disagree.

**Cause:** query/basis.go, basis, and chains.go judge a conclusion by its observations alone; no derivation on the way is looked at.

**Fix.** From feature level 4 on, a conclusion needs a sound parent in each of its parents' findings, and a withdrawn derivation is not sound.
See [judging a root in its own finding](../design/judging-a-root-at-home.md).

**Test.** `TestTheCountingLevelChangesCountsAndAWatchTellsOfIt`, "a step between is retracted".

Topic: Counting
