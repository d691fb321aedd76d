# 870. A longer grace, or a restart, deleted what tight followers kept for an undo

Found by a model that tested the fix for [188](188-a-drop-fills-a-tight-disk.md).

## How it showed

After a mistaken policy, one disk was full and the drop had filled the two others. `retain --grace 24h` made both delete within 4 s, and the undo left 23,000 of 90,000 claims.

The same model suspected a second form, which proved real. The same policy was given again while no node was full. Two followers were then restarted on full disks and deleted at once, with the same loss.

## Cause

Any further policy that kept no more claims ended the wait on a full disk, whatever its grace. And a node took the policy that it started with for a further one, unless `data/undo` named it.

## Fix

A policy with a longer grace than the wait's own ends no wait, and nor does the one that a node starts with. A wait that is under way is lengthened, now as in [904](904-a-longer-grace-was-lost-on-an-unready-node.md).

The first try compared the grace with that of the cut's policy. By the code, a full node moves its cut to a new policy at once, so the same `--grace 24h` given twice would have deleted. `data/undo` now holds the grace.

## Tests

`TestADiskThatTheDropFillsEndsNoWait`, `TestALongerGraceLengthensOnlyAWaitThatIsUnderWay` and `TestOnlyAPolicyThatIsAsTightAndFindsTheDiskFullInsists` fail without it.
On real processes all 90,000 claims came back in both forms, and with `--grace 24h` given twice.

## Cost

- After a longer grace, a full node needs the first grace again to delete at once.
- A node that is killed between a further policy and its deleting needs the command once more.
- `data/undo` has one more field. With a file that lacks it, any grace ends the wait, as before.

Topic: Expiry
