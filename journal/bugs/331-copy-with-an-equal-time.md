# 331. A copy with an equal `at` raised half of the findings

**Found by** a model that tested the counts.

**How it showed.** Ada imported two JSON Lines files, with the runs `job-1` and `job-2`. Bo imported her first, with her `at`. In 49 of 100 findings the count rose to 2.

**Cause.** The clocks were equal, so the hashes decided whose id was lower. Where Bo took `job-1`, Ada still stood on `job-2`.

**Fix.** Equal times say nothing of order, but the signing node knows that it already holds Ada's claim. It gives the copy an `after`, so that its id is a microsecond later (`publish/order.go`).
We had put this off for fear of altering `at` and of giving a retry another id. The means that [320](320-retry-of-a-moved-claim.md) built has neither fault: `at` stays, and an attempt that is
already held decides for the rest.

**What did not work.** Giving a tied run to the origin with other runs counts an honest reproduction 1, whenever its agent also imported the first report. Breaking ties by the origins' names needs
nothing to have arrived, but counts 1 for two agents that exchange their files, and ids would no longer give the order. Moving copies that are dated earlier too is weighed in [332](332-backdated-copy.md).

**Test.** `import-dated-copy.txtar`, which without the fix lacked its 40 counts of 1. The first case now raises 0 of 100.

**Cost.** An observation with both `at` and `run` looks up its finding before it is signed. If its time lies within that of other origins' claims there, it goes over the finding's steps in memory.
Other publishes do no new work. A copy's block is of version 4.

**What is left.** If the original has not reached the copier's node, the hashes still decide. Two files with one line of equal bytes, signed apart, do not say who wrote it.

**A stated limit.** Ada ran jobs 1 and 2, and Bo copies job 1 across a split: 1. Or Bo ran job 1, and Ada copied it and ran job 2: 2. Every node gets the same requests. When a node accepted each claim does not tell them apart either, since each side had its own first. To give 1 always would dismiss reproductions. `TestHashesDecideBetweenEqualTimesUntilOneIsVoided` holds the answer and the remedy, a void of the copy.

## Another attempt to refute it

By a model that had written none of the above. The ideas were reasoned, and not built. These two histories still look alike.

1. Ada ran jobs 1 and 2. Across a split Bo imports her line for job 1, with its `at`: 1.
2. Bo ran job 1. Ada imports his line, and runs job 2: 2.

| Idea | Why it fails |
| --- | --- |
| Give a tied run to neither origin. | The second history counts 1, and a run with no other beside it counts 0. |
| Refuse an `at` with a `run` while the node is cut off. | It refuses both histories' imports, though a cut-off node must take publishes. After the heal either may still come first. |

## A further attempt

By another model. The rule that was built for [332](332-backdated-copy.md#a-further-attempt) cannot help here, since the copier's node lacks the original. A block could now also record [what its node had heard](../design/dating-by-what-was-heard.md).
But in both histories above neither node had heard of the other's claim, so the blocks would still be equal. That was reasoned, and both stand.

Topic: Counting
