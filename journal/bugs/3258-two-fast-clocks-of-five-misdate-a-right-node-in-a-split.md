# 3258. Two fast clocks of five misdate a right node in a split

Found by a model that tested from outside. Ten seconds into a split, a node with a right clock dated a resolve an hour ahead, which hid a regression.

**Cause.** Any three hosts that a node still heard were taken for the whole lab.

**Fix.** If the fresh readings would move the time, all that are remembered vote. To let those vote always bred 4036.

**Test.** `TestASplitLeavesWrongClocksOutvoted`.

Topic: Clocks
