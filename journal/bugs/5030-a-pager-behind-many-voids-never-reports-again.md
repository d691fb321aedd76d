# 5030. A pager that was behind many voids never reported again

Found by a model that tested the unchanged program from outside. With 500 voids to pass among 280,000 claims, it had not paged after 200 s, where de97a1f took 0.1 s.

**Cause.** The fix of [4923](4923-a-watch-that-is-behind-falls-further-behind.md) listed what every later record touches, all in one step. No heartbeat goes out in a step, so the client hung up after 45 s and began the same step again.

**Fix.** A step begins no more work after 2 s, whether it lists, scans or follows. A record that is not yet listed is taken to touch any finding, which costs time and changes no event.
Each list is cheap again too ([5031](5031-each-retraction-of-a-shared-log-stalls-every-pager.md)). The page now takes 2.2 s.

**Test.** `TestAStepOfAWatchLeavesTimeForAHeartbeat`, on a simulated clock.

Topic: Watches and the pager
