# 4713. An old imported block is never copied again

Found by a model that tested from outside, before any release had it. A pending block from before the horizon was lost with its second holder and then its importer.

**Cause.** The first fix of [4613](4613-an-imported-block-brings-its-expired-parent-back.md) also pooled such a block as a mere copy, which no node looks after.

**Fix.** That part is undone, since 4613 does not need it. Both cases then held.

**Test.** `TestANodeAnswersForAnImportedPendingBlockFromBeforeItsHorizon`, which fails with that part put back.

Topic: Importing
