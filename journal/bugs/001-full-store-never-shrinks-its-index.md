# 001: A full store that had collected stayed full

**Found by** CI, which refused a submission when `TestARebuildOnAFullDiskLeavesRoomToCollect` failed under `-race -short`. A model then
showed that 0.2.0 fails it too, in 3 runs of 100 on one processor.

## How it showed

After a collection had dropped half of its claims, the store still said "the disk is full". On a busy machine with `-cpu 1` that was 26
runs of 60, and with `-cpu 4` none of 20. Most stores could write a second later. Some never could, with 3.8 MB free of the 4 MiB that the probe wants.

## Cause

Printing the free room, the index's size and the last checkpoint's outcome at each failure showed two states.

| Index | Last checkpoint | Why the store was full |
| --- | --- | --- |
| 3.9 MB, where 1.7 MB is needed | Done | The checkpoint had started merges. The sieve passes over runs that are being merged, so it freed nothing, and said that it had succeeded. |
| As before the drop | Failed | The index is sieved only after a checkpoint. A failed checkpoint was tried again only after the probe had passed, and the probe needed the room that the sieve would free. |

Besides, the worker that tries a full disk each second takes 4 MiB while it does so, and could take them from under the reclaim's checkpoint.

## Fix

When taking back the log's room is not enough, the reclaim has the disk to itself (`WithReserve`): the reserve is given up, and nothing
tries to get it back meanwhile. It waits for the merges, takes a checkpoint whether or not the last one failed, waits for the merges that this
starts, and sieves. Only then is the disk probed. One condition went, and no test waits.

## Tests

`TestAFullStoreWhoseCheckpointFailedShrinksItsIndex` builds the second state on purpose. Without the fix it printed "the disk is full" in 4 runs
of 4. The old test, unchanged, passed 40 of 40 on one busy processor.

## Cost

Nothing unless the disk is full and a drop's room is still owed. A store that cannot fit the checkpoint even then tries it each second.

## What did not work

- The first new test passed without the fix: it left under 1 MiB of log, and so small a store wants no reserve.
- The second failed with the fix too. It left 50 KB free with the reserve gone, and a kept file takes 8 bytes more for each record than the
  segment did, so moving 6,000 survivors in pieces used up the room. A store whose whole reserve is taken by another program needs room from its operator.
- Keeping the probe away for the whole of a reclaim was rejected: a large store would take no claims for minutes after its first file was freed.

Topic: Expiry
