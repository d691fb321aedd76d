# 11209. Nodes of 0.5.0 refuse plain `next` and `watch`

A model testing real processes found it. During an upgrade both commands got 422 from every node that still ran 0.5.0.

**Cause.** They always sent `give_up` and `rivals`, which that release does not know.

**Fix.** `next` sends `give_up` only if the flag is given. A `watch` with no state file asks again without `rivals` if the node refuses that.

**Cost.** None.

**Test.** `TestNextSendsGiveUpOnlyIfItIsGiven` and `TestAWatchWithNoFileDoesWithoutRivalsOnAFormerNode`.

Topic: Running a lab
