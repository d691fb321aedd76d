# 902. A pager's first start walks a long chain that was withdrawn before it

**Found by** a model that tested the fix for [841](841-first-start-walked-untouched-ancestry.md). A chain of 30,000 conclusions ended in a finding, and its root was retracted before the pager started. 200 unrelated claims came while the pager waited for its node. The first page took 13 to 15 s, against 0.02 s with no retraction. The pages were right.

**Cause.** The pager checks each statement whose roots are withdrawn, to learn whether it stood at the start. That costs a call for each ancestor.

**Not tried.** It could first ask whether that statement's agent has retracted anything since the start, and walk only then. That was left out, since it could not have been tested enough, and a mistake there would give wrong pages in place of late ones.

**Fixed** by [the node's record of arrivals](../design/arrivals.md). The pager asks its node what stood, and the code described here is gone. The test is `TestFromNowMakesNoCallForEachCopyOrAncestor`.

Topic: Watches and the pager
