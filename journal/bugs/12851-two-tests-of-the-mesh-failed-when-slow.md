# 12851 and 12852. Two tests of the mesh failed when they were slow

Both [failed in CI](../measurements/failures-on-the-way-to-level-5.md) with the race detector, and were moved to a quiet stage. A model then reproduced them. Neither is a bug of the product.

**12851.** `TestAWipedNodeIsReadyOnlyOnceItHoldsEverything` received 1.6 times the bytes that it stored. We had inferred that a slow node asks several peers, and that was wrong.
With three copies on one core, two failed, and no block had come twice. A run that lasts some seconds makes a dictionary, and the test's bodies are one letter repeated.
Its 6,000 claims then take 518 KB in place of 3,863, and the refill 790 KB in place of 3,990. The rest is what any refill needs beside its blocks, such as the list of ids.
The test now keeps its stores plain, as they were in every quick run. Its limit is unchanged.

**12852.** `TestAFetchEndsThePeersPullOnAnotherLink` lost its link after 20 s. The node pulls on that link too, the test's peer never answered, and a pull that brings nothing for 20 s is ended.
With a pause of 0.4 s after each frame it failed in that way. The peer now answers, and waits 30 s for each frame and not for all together. It passes with those pauses, in 40 s.
It now also fails if the first link merely falls silent. With the product's rule taken out, it fails as before.

Topic: Tests
