# 193. Once every disk was lost, an export emptied the backup

Found by a model that tested the operator's tools.

## How it showed

Three nodes with 500 claims had been exported. All lost `data/`, as scratch volumes do at a power-off, and were ready again within a second. The next `export` printed "Exported 0 blocks", exited with 0 and replaced the only copy.
A lab of one did the same once a second machine was added.

## Cause

[179](179-an-export-after-damage-replaced-the-good-one.md) refuses the export only where the roster has one node, since "a node with peers has caught up from them". Empty nodes catch up from each other.

## Fix

The count of lost claims now decides on any node. Every claim from a peer used to lower it, so a busy lab would soon have cleared it with new ones. Now only a claim lowers it that is dated before the start
which found the loss, or within the ten minutes that a claim may be ahead. Those ten minutes also make up for the few claims that a lost disk had flushed and not yet sent.

| Option | Why not |
| --- | --- |
| Clear the count when a majority of sound disks admits the node | Nodes that were all empty admit each other, and the last then sees a sound majority. |
| Count only claims no later than the newest that was lost | A disk that is lost under load nearly always takes an unsent claim with it. That node would then refuse every export. |
| Refuse under a horizon too | What expired while the node was away never comes back, so it would refuse for good. |

## Tests

Without the fix, `TestALabThatLostEveryDiskExportsOnlyOnceItIsRestored` printed "Exported 0 blocks and 22 records", and `TestNewerClaimsDoNotMakeUpForLostOnes` got 0 for 20. Both forms of the first case now keep 500 of 500.

## Cost

`flushed` is 8 bytes longer. A node of a quiet lab that lost claims which it alone held refuses exports until it is started with `--assume-ready`; the other nodes still export.

## What is left

These were seen only by reading. A node with peers exports as before if it has a horizon. A lab that lost every `data/` has none until it next drops, but one that lost only its logs does. And a node that lost `flushed` too, or a new machine, cannot know that there was a loss.
