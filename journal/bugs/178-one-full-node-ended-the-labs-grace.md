# 178. One full node ended the whole lab's grace

Found by a model that tested the operator's tools.

## How it showed

Four nodes, of which another program had filled one's disk. A mistaken `retain --claims 100` went through a healthy node, which printed that the first drop waits an hour. `retain --all` came 10 s later.
All four had dropped 5,000 of 5,500 claims for good.

## Cause

A full node drops at once. Its cut is then in force, and following a cut has none of the waits that leading one has.

## Options

Two things are promised: a full node collects at once and answers again ([533](533-full-disk-unseen.md)), and a mistake can be undone for a grace. We worked through these, and built only the last.

| Option | What goes wrong |
| --- | --- |
| Followers wait for the grace too | No watermarks pass between cuts, so the full node refuses reads for an hour. If most disks are full, it is the sound nodes that refuse. A node that restarts or joins cannot tell a hasty cut from an old one, and waits an hour as well. |
| The same, and the full node takes watermarks from earlier cuts | It would answer at full coverage without the young claims that cite what it has dropped. |
| The full node waits | A lab whose disks are full takes no claims for an hour. |
| Followers first copy what they drop to a file | That needs as much free room as the policy drops. Disks of one size fill together. |
| Followers drop, and leave the records in the log | The room comes back later. |

## Fix

A drop only hides records; a reclaim then rewrites the log without them. A node with room that makes a policy's first drop before its own grace is over now holds that reclaim back for the rest of the grace, or until its own disk is full.
`data/undo` carries that over a restart. The nodes move from cut to cut exactly as before.

When the horizon goes back, the node accepts those records again as it would a restore. It goes a file at a time, and takes back each file's room once its claims are flushed, so it needs no room for a second copy. It leaves its cut last,
so one that stops half way starts again. The node that was full gets the claims from its peers.

## Tests

Without the fix, `TestOneFullDiskLeavesAPolicyUndoable` printed "not whole again after 1m0s", with 20 of 120 claims. It restarts the nodes with room between the drop and the undo.
`internal/store/undo_test.go` cuts the power during an undo, gives it a third of the log's size in free room, and checks that the room comes back when the time is up or the disk fills. In the first case, the three nodes with room now hold 5,500 of 5,500.

## Cost

- Until the undo the dropped claims read 410 on every node, though the grace is not over.
- Nodes with room get their room back up to a grace later. One that fills meanwhile refuses claims until it has reclaimed, and gives up its means of undoing. If all do, nothing can be undone.
- A node that restarted, or heard of the policy late, cannot tell that the lab has waited. It holds back that one reclaim needlessly.
- Claims that come back are new to feeds, as after a restore.

There is one new file, and no change to the protocol. Publishing does no new work.

Topic: Expiry
