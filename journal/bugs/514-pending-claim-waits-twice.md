# 514. On a node that was cut off, a pending claim took 4 s

Found by CI, in `TestAvailability/EverySideTakesPublishes`, whose callers give up after 4 s. It then failed in each of 18 runs.

The fix for [526](526-refused-orphans-delay-others.md) caused it. A pending claim left its group only after the group's wait for second copies, and then began its own. With no peer, each lasts 2 s.

Its wait now begins as soon as it is stored, beside the group's. `TestAPendingClaimWaitsBesideItsGroup` has a peer that answers nothing until it has been asked for every pending claim, and hung for its 20 s without the fix.
The cost is a goroutine for each single pending claim.

My first guess was a stalled disk, since the machine was crowded, and an earlier run of these tests had failed for that reason. But only the lone node was late, and by just twice the deadline.

Topic: The mesh
