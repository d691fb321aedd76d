# 533: A node whose first refused write was a record never knew that it was full

**Found by** a model that tested the operator's tools. `disk_full` stayed false at no free bytes, the reserve was kept, and `retain` through the node got 507.

**Cause.** Only the store's own writes were judged. **Fix.** It came with 0.3.0's other work: the registry tells the store (`DiskFilled`), which gives up its reserve, and the record is saved again.

**Test.** `TestAPolicyReachesANodeWhoseDiskFilledWhileItWasIdle`, from a peer and from the operator. The case that showed the bug holds. **Cost:** none.

Topic: The store
