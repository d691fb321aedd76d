# 481. A stopped pager missed an expiry and the return after it

Found by a model that tested the clients. A finding expired and was found again while the pager was stopped. The new watch named it as standing, as the memory had it, so nothing was paged.

With the version of [480](480-one-order-for-a-findings-states.md), the pager sees that the earliest of the finding's claims is later than all that it reported on. It reports a fall, and then the rise. The fall needs the proof that any does, so a side of a split that found the bug by itself makes none.

The model test of 480 printed `finding 3 has expired and returned since state 1 was reported` without the fix. Memory from release 0.2.0 has no times, so it cannot tell this until the finding has been reported again.

Topic: Watches and the pager
