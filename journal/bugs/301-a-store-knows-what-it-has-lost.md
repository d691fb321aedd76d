# 301: A node that had lost a claim still made a majority

**Found by** a model that tested disks. [105](105-lost-log-file.md), [124](124-pool-loses-its-last-record.md) and [302](302-recent-snapshot.md) have the same root.

## How it showed

Of three nodes, C was down, and A answered 201 with a second copy on B. B went down, a bit flipped in that claim on A, and C came back. A rebuilt its
index without the claim. A and C then called themselves ready at 2 of 3, and 30 reads of 30 gave 404 for it.

## Cause

The only note of how much a store had held was the position in `mesh.state`, which is saved about once a minute. A store that lost anything
younger looked like one that had never had it. The log's end had no note at all, so damage there passed for a torn write.

## Fix

The store keeps a *receipt* in the node's folder, outside `data/`: how many claims it has flushed, the last one's stamp, the log's end, and the extent of
the pool. It is written after each flush and before the acknowledgement, so it is never ahead of the disk. A store that opens short of its
receipt has lost something, whatever the cause. `Store.Doubt` says so, and the mesh treats the disk as old: it counts for nobody until it has caught up. The doubt stays
in the receipt until `mesh.state` has it, so no crash in between forgets it. Before the pool deletes files, the receipt is shrunk and flushed.

## The options

| Option | Catches | Costs |
| --- | --- | --- |
| Tell the mesh when a rebuild meets damage | 301 alone | Nothing, but damage at the log's end is not seen as damage. |
| Distrust every start after a crash | All but an image of a node that had stopped cleanly | A lab that lost power needs every node back, not half. With one node of three down, a `kill -9` of a second stops all reads until the first returns. |
| A receipt, flushed with the log | As the next, with no second's lag | A second flush in series with each: one in parallel could run ahead of the log, and accuse every node after a power cut. |
| **A receipt, written with each flush and flushed each second** | Any loss of the log or the pool; any older `data/`; any copied folder | One 57-byte write for each flush, and at most one more flush a second. |

These were weighed by argument, and only the last was built.

## Tests

`TestAStoreKnowsWhatItHasLost` takes eight kinds of loss. `TestAPowerCutLosesNothingAndIsNoDamage` cuts the power before each write, and wants no
false accusation. `TestARecentLossMakesNoMajority` runs real nodes, and without the fix printed "n0000 answers after 911µs, at {State:ready ... Connected:2 Roster:3}".

A doubt that is false costs availability, so a build that logged every doubt ran the tests of crashes, power cuts, full disks and rolling upgrades three times over. It logged
12: nine on disks that were already distrusted as empty or old, and three where a test deletes records on purpose.

## What is left

- After a power cut the receipt may be a second behind. Damage to what was flushed in that second passes for a torn write.
- Under a policy, a rebuild of the index renumbers the claims, so a sound store was doubted once. [511](511-rebuild-under-a-policy.md) mends that.

## The background sweep

Two leads proved true. Any error that was not damage, such as a lack of descriptors, ended the sweep for good, and it never read the pool. It now begins again after its
rest, and reads the pool first. `TestTheSweepOutlastsAnErrorAndCoversThePool` holds both.

## The last second

The note is now flushed before anything is acknowledged, and damage beyond it is a loss unless it has the shape of a torn write. [Gaps in a log](../design/gaps-in-a-log.md) has the cost.
`TestAClaimThatVanishesInThePowerCutAfterItsFlushIsALoss` and `TestDamageToWhatWasFlushedJustBeforeAPowerCutIsALoss` failed before.

Topic: The mesh
