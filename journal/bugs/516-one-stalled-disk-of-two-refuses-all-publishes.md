# 516. In a lab of two, one stalled disk makes the other node refuse every publish

Found by a model that asked why the case of [bug 504](504-shunning-for-its-own-stall.md) still failed. With one node's file system frozen for 90 s, the healthy node answered
1,744 of 1,749 publishes with 429, at 20 a second.

Nothing is lost, and the nodes agree within 2 s of the thaw. In the simulation a lab of three refuses nothing.

**Cause.** The lab is as far behind as the time in which *over* half of its nodes will have stored their claims. Of two nodes that is the slower one, so one machine counts as an overload of the lab.

**Tried.** `flow.median` with *half* in place of *over half*. On real processes nothing was then refused, and in the simulation refusals fell from 423 to 1,467 (by the length of the stall) to 0.
But a lab of two then held a true overload badly: `TestAnOverloadedLabRefusesWhatItCannotTake/2_nodes` failed on seed 2, and `TestAnOverloadEndsWithASplit` on seed 3. It was undone.

**The idea that worked.** Tell a stall from a queue. A store that has spent far longer on one batch than its pace predicts gains nothing from fewer publishes, and could be left out of the median, as a paused node is.

**Fixed** that way: see [the size of the window](../design/the-size-of-the-window.md). The healthy node refused none of 300, and `TestANodeAgreesSoonAfterItsDiskHasStalled` now wants that of two nodes too.

Topic: The mesh
