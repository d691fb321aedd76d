# 003. A batch on one side of an even split got 429

Found by CI, in `TestAHealGivesNoOldCountAtFullCoverage`, whose caller sends one batch after another and waits for each answer.

The window of that time refused publishes by lot once the lab was 400 ms behind, and such a caller can put a small lab that far behind by itself. [The gate](../design/waiting-for-room.md) mended that:
a publish waits for room, and is refused only when waiting does not help. That entry has the cost, which is a worse delay under overload.

We tried to bring it back on 8ea00bc, and could not: 36 runs with over 180 threads waiting for 32 cores, and 24 runs of twelve labs held to two cores, all passed. With the gate edited to refuse where it now waits,
`TestACallerThatWaitsForEachAnswerIsOnlySlowed` never finishes its batches, and fails at the test's time limit.

A caller that has waited 6 s is still refused, so a stall of that length on the side's other node would give a 429.

Topic: The mesh
