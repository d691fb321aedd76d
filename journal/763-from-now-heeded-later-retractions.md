# 763. `--from now` paged a finding that had stood all along, if a witness was replaced while its node was down

**Found by** a model that tested the clients. The count went 2, 3, 2 during the wait, and the finding was paged.

**Cause.** What had stood was worked out from today's witnesses, so a retraction from after the start was heeded. The same missed a page where the retraction let an earlier copy stand, and misjudged a conclusion whose root was retracted.

**Fix.** Where a finding has a withdrawn statement from before the start, the pager judges its claims again under the retractions of that time (`pager/past.go`). The count, the nodes and the open count all use that.
Any listed finding with more statements than witnesses is now checked for later claims, since a retraction can raise a count and leave `last_at` as it is.

Adding back the retracted witnesses alone would count an original and its copy as two, and a borrowed derivation as one.

**Test.** `TestFromNowKnowsWhatStoodBeforeLaterRetractions`, on a real node, with and without `--open`. Without the fix it paged "replaced" and "root replaced".

**Cost.** Once, at the first start: a call for each such finding, and the claims of those that were touched. The rule of the count is now in the pager too. Voids and revocations are heeded whenever they were made, as before.
