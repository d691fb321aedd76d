# 3743. A conclusion stands on a parent that has fallen

Found by a model that tested from outside. A conclusion counts though a parent has fallen with its crash. This is the rest of 3351.

**Steps:** two agents each observe a crash, derive "controls-pc" from it, and retract the crash. Each then observes another crash, and derives
"exploitable" from that and from its old "controls-pc".

**Right:** "exploitable" is 0, as "controls-pc" is. It is 2.

**Promise:** "A claim's parents are what it would fall without." (docs/concepts.md)

**Cause:** a conclusion needed only some root in each finding beneath it, so the new crash stood in for the old.

**Fix.** From feature level 4 on, a derivation is sound only if it has a sound parent in each of its own parents' findings.
See [judging a root in its own finding](../design/judging-a-root-at-home.md).

**Test.** `TestTheCountingLevelChangesCountsAndAWatchTellsOfIt`, "a step has fallen with its crash".

Topic: Counting
