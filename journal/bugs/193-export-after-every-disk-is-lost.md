# 193. Once every disk was lost, an export emptied the backup

Found by a model that tested the operator's tools.

## How it showed

Three nodes with 500 claims had been exported. All lost `data/`, as scratch volumes do at a power-off, and were ready again within a second. The next `export` printed "Exported 0 blocks", exited with 0 and replaced the only copy.
A lab of one did the same once a second machine was added.

## Cause

[179](179-an-export-after-damage-replaced-the-good-one.md) refuses the export only where the roster has one node, since "a node with peers has caught up from them". Empty nodes catch up from each other.

## Fix

The count of lost claims now decides on any node. Every claim from a peer used to lower it, so a busy lab would soon have cleared it with new ones. Now, once the node has caught up, only claims dated before that moment lower it.
What the peers published while it was away makes up for the few claims that a lost disk had flushed and not yet sent. If the lab has a horizon by then, the count is cleared, since the rest may have expired.

The first form of this fix took the machine's time at the start, plus the ten minutes that a claim may be ahead, and only passed over the count while there was a horizon. A model that read it found three faults: 500 new claims in those ten minutes
cleared the count, a clock that was slow at the start kept it for good, and it came back when the policy was loosened. The moment of catching up needs no margin, and is by the lab's time.

| Option | Why not |
| --- | --- |
| Clear the count when a majority of sound disks admits the node | Nodes that were all empty admit each other, and the last then sees a sound majority. |
| Count only claims no later than the newest that was lost | A disk that is lost under load nearly always takes an unsent claim with it. That node would then refuse every export. |
| Keep the count under a horizon too | What expired while the node was away never comes back, so it would refuse for good. |

## Tests

Without the fix, `TestALabThatLostEveryDiskExportsOnlyOnceItIsRestored` printed "Exported 0 blocks and 22 records", and `TestNewerClaimsDoNotMakeUpForLostOnes` got 0 for 20. Both forms of the first case now keep 500 of 500.

## Cost

`flushed` is 8 bytes longer. A node of a quiet lab that lost claims which it alone held refuses exports until it is started with `--assume-ready`; the other nodes still export.

## What is left

These were seen only by reading. A lab that lost every `data/` has no horizon until it next drops, but one that lost only its logs does, and exports as before. Claims that are published while the last empty node is still down
lower the count. And a node that lost `flushed` too, a new machine or a lab that is founded again cannot know that there was a loss.

Topic: Backups and exports
