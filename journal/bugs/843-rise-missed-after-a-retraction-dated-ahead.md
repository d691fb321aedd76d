# 843. `--from now` missed a rise after a retraction that was dated ahead

**Found by** a model that tested the fix for [763](763-from-now-heeded-later-retractions.md), which caused it. A witness retracted with a clock 4 s fast, and the count fell to 1. A pager started while its node was down. The count rose to 2, and was never paged.

**Cause.** The pager took the retraction as made after its start, so the finding seemed to have stood.

**Fix.** A retraction whose date is still ahead when the pager reads it says nothing of when it was made. It is heeded, as before 763's fix (`pager/past.go`).

**Test.** The finding "f retracted ahead" in `TestFromNowKnowsWhatStoodBeforeLaterRetractions`, which was not paged without it.

**What is left.** If the node stays down until that date has passed, the rise is still missed. The pager then gets the same answers as for a retraction that was made during the wait, as in [486](486-from-now-skips-a-backdated-finding.md).
Heeding all that are dated within 5 s after the start was weighed, and not built. It would bring 763 back for those seconds in every lab, while this needs a fast clock as well as a node that is down.

**Fixed** by [the node's record of arrivals](../design/arrivals.md). The pager asks its node what stood, and the code described here is gone. The test is `watch-from-now.txtar`.

Topic: Watches and the pager
