# 510: Relays of one root are released slowly

**Found by** a model, in an earlier check: 800,000 were not all released in 60 s at a load of 360. **It is open.**

It now has a case, which shares the node's core with five busy loops. 61 s after the root came within reach, 376,064 were still pending, and the node had had 14.4 s of processor. That is 34 µs for each claim released.

**Cause.** By an earlier profile, the ids land all over the range tree, so each refresh hashes most of its leaves again ([catching-up.md](../design/catching-up.md#releasing-orphans)). We did not profile this run, and tried no fix.
Releasing a root's children in the order of their ids is the first thing to try. Nothing is lost meanwhile, and `TestManyOrphans` has this shape at a smaller size.

At 615c9461, 189,696 were still pending after 61 s, and the node had had 15.6 s of processor: 26 µs for each claim released.

At ac172b3e, 249,088 were pending after 61 s and 16.8 s of processor: 30 µs each. In a run beside it [with less garbage, siblings in order and a mass left to pulls](../design/memory-for-orphans.md), 77,056 were, after 16.2 s: 22 µs each.
A profile from before those changes, with cores to spare, gave 44% to the release itself and 37% to the range tree. Most of the latter was scanning ids, not hashing them. The order of ids is still untried.

Shortly after b52ce833 the case passed its one run, in 51 s with 13.4 s of processor: 17 µs each. Nothing had been aimed at it, and that is too near the limit to close it.
With the core to itself the node took 10.5 s: 4.5 in the release, of which 2.1 looked up each claim's own id, 2.4 in the range tree, and 1.8 in the collector.

Topic: The mesh
