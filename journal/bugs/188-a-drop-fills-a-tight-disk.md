# 188. A drop's own write filled a nearly full disk, and that ended the grace

Found by a model that read the fix for [187](187-an-undo-filled-the-disk.md).

## How it showed

One disk of three was full, and the others had 1 to 3% free. A mistaken policy was undone within the grace, and about 27,100 of 90,000 claims were left.
It showed in two runs of two with 1% free, one of four with 2%, one of two with 3%, and none with 30%.

The model that fixed it found a second form. A lone node was full for 5 s during the grace, and had 20 of 120 claims after the undo.

## Cause

Any refused write ended the wait of [178](178-one-full-node-ended-the-labs-grace.md), whatever had taken the room and however briefly. The followers' refused write was the index's, just after the drop.
A node that was full as it dropped kept no means to undo at all, even if it had filled only since the policy came.

## Fix

Only a node that a policy finds full deletes at once. Any other keeps what it drops, and a full disk ends its wait in two ways:

- It has been full for 30 s, and claims or other programs have taken a real share of its room since the policy came. That is a quarter of what was free or the reserve's size, whichever is less, and 2 MiB at least.
  The index, the list of dropped records and the reserve count as room, so neither a marking nor a drop brings that about.
- A further policy that is as tight finds it full.

A node that had given up its reserve is now still full after a restart. It used to count as having room until its next write, so a policy would not have found it full.

At first a policy was "further" if it was not that of the node's cut. A follower that was killed before its drop was durable came back with no cut, took the same policy for a further one, and deleted. So `data/undo` names its policy.

## What we weighed

None of these was built.

| Option | What goes wrong |
| --- | --- |
| End the wait if the disk is still full once the index has had the reserve's room | The store already tries that each second, and in the case it was still full a minute later. |
| Lend the reserve to the node, so that it goes on taking claims | The reclaim needs that room if the disk then fills. |
| A timer alone | A disk that the drop has filled stays full. |
| No full disk ends the wait | Disks of one size fill together, so a flood would often need a second command. |

## Tests

`TestADiskThatTheDropFillsEndsNoWait` and `TestADiskThatOthersFillEndsTheWaitOnlyIfItStaysFull` fail under the old rule, and `TestAFurtherPolicyFreesATightDisk` without the second way.
`TestAFullDiskIsStillFullAfterARestart` covers the restart. `internal/retention` has tests of which node keeps the means to undo, and of which policy ends the wait. `TestTheRoomComesBackOnceNoUndoIsAllowed` now has its full disk stay so for the 30 s.

On real processes, the first case ended with 90,000 claims in nine runs of nine: three each at 1%, 2% and 3% free, one of them with kills. After the change for restarts it did so in six more, in three of which both followers were killed and stayed full for 45 s. The lone node got all 120 back.
Followers that another program filled had room after 36 s, and a node that a flood filled after 33 s. The same command again freed the followers of the first case in 1 s, and one command freed a full lab that had been restarted.

## Cost

- A node that fills within the grace refuses claims for 30 s longer. Another program has that long to take the reserve's room.
- A node that the drop has filled, or that had under 2 MiB free, takes no claims until it gets room or the same command again, or the grace ends. `retain` says so. It may need room for an undo too: with 1% free it did.
- `data/undo` has two more fields. With a file that lacks them, a full disk ends the wait only at a start or a further policy. No protocol changed.

Topic: Expiry
