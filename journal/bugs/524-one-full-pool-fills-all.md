# 524. One restarted node with a full pool filled every other pool

Found by a model that tested disk faults. After a crash, a node handed over its whole pool, and one peer had to take all of it. Each peer lacked room for the last few, kept what it had taken, and was passed over for the next. In 40 s all seven refused their own agents' pending claims.

The [audit](131-pending-claims-second-copy.md) has replaced that handover. It asks before it sends, and a claim that any one peer holds is done.

Without it, `TestARestartSpreadsAFullPoolNoFurther` printed "pools that are half full is 8, over 2". In the reported case none of the seven now refuses.

A drain had the same fault, since each of its two holders must take the whole pool. It now tries no new peer once four have had no room, and names those. `TestADrainThatNoPeerHasRoomForFillsFewPools` ended with all 15 other pools full without that. The cost is that a fifth peer with room is not found: the operator purges, or raises a budget.

Topic: The mesh
