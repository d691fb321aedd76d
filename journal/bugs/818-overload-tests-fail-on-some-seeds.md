# 818. Two simulated overloads miss their limits on some seeds (open)

Found by the model that fixed [653](653-a-slow-peer-takes-a-publish-alone.md), as it compared 80 seeds before and after. CI runs seeds 1 to 4, which always give the same result.

At a471edd, `TestALongOverloadIsHeldAtAShortLag` failed on 10 seeds of 80, and `TestACallerThatWaitsForEachAnswerIsOnlySlowed` on 6. On two of those six it never ended, since its caller asks again in no simulated time after a refusal.
So a long overload can spread claims later than 600 ms, and a caller that waits for each answer can be refused. Nothing is lost, and no answer is wrong.

We take them to be of one kind with [006](006-heal-and-overload-got-worse.md) and 551, but found no cause and tried no fix.

With [a smaller window](../design/the-size-of-the-window.md), the caller that waits passed on each of seeds 501 to 600. The long overload failed on one of them, 563, with 817 ms. That was not traced, so it stays open. The case is in `test/open/long`.

## The cause

With short waves, the long overload failed on 1 of seeds 501 to 1,000, with 602 ms, and on 1 of 58 in an earlier build, with 674. We traced the first. The lab runs its median node at 98.6% of its capacity, where the p99 is 311 ms.
The first tree's inner nodes have about 1% more to do, so their queues hardly drain, and their p99 was 475 to 680 ms. Flow control leaves a minority out on purpose, so that slow machines slow only themselves.

We guessed that the window's least trip creeps up under its own queue. Letting it rise a tenth as fast changed nothing: the worst of 300 seeds used 100% of the limit, against 98%.
A lower target for the median would cure it, at a cost in what batches store ([the size of the window](../design/the-size-of-the-window.md)). It stays open.

At cdaca993 the case failed as it should: seeds 501 to 1,100 passed, and seed 1,184 gave 610 ms.

Topic: Tests
