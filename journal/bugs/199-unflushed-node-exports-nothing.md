# 199. A node that knew of no loss replaced the last backup by an empty one

Found by a model that read the fix for [193](193-export-after-every-disk-is-lost.md).

## How it showed

Three nodes took 200 claims, and each was exported. All then lost `data/`. Two refused the next export, and the third replaced its backup by an empty one.

## Cause

A node counts a loss by what it had flushed, and one that holds only third copies flushes within about 30 s. More widely, only the node was asked. A new machine, one that has lost `flushed` too, and a lab that is founded
again cannot know what the backup holds. A start with `--assume-ready` also let an empty export replace a good one.

## Fix

Whatever replaces a backup compares the two first. `export FILE` does, and the guide's `archive` calls the same code as `echomem covers NEW OLD`. Each id of the old file must be in the new one, unless it may have expired.
For that the header now has the node's horizon, read after the blocks are fixed. A looser policy takes the horizon back, so `loosened` counts too, but only if the loosening came between the two exports.

A lab that has lost everything and runs on would in time move its horizon past the whole backup. So the header also has the highest count and the policy's `--keep-count`, and two exports must share a claim if the older has a finding that is kept.

| Option | Why not |
| --- | --- |
| The node flushes before it serves an export, or tells its peers that it lacks claims | Neither helps a lab that is founded again. |
| Compare the numbers of claims | New claims make up for lost ones, and expiry lowers the number. |
| Keep the old file under another name, and succeed | Nobody would learn of the loss, and the file that an operator restores would be the empty one. |
| Hold the ids in memory | 200 million take 1.6 GB at 8 bytes each. They go to scratch files, and are compared 8 million at a time. |
| Remove the node's own count, which would also end [198](198-a-claim-dated-ahead-locks-the-export.md) | It alone protects a pipe, or a series of dated files whose oldest is deleted. |

## Tests

Without the comparison, `TestNodesThatKnowOfNoLossDoNotReplaceABackup` printed "Exported 0 blocks", `TestABackupIsKeptAfterTheHorizonHasPassedWhatWasLost` replaced its backup, and `TestTheOperationsGuide` said that an archive replaced one with a claim more.
`TestALoneNodeExportsOnlyOnceItHasWhatItLost` had wanted an empty export to replace one of 50 claims after `--assume-ready`. It now wants that file kept, and the export to succeed once it is moved away.
`TestWhatANewExportLacks` has the rules, and `TestAnExportReplacesOneWhoseClaimsHaveExpired` the ordinary nights. The first case keeps every backup.

Two labs of three took about 420 exports from random nodes into the same files, under load, while policies were set, loosened, tightened and ended, and through a `withhold`, a purge, restarts, lost indexes and a wipe. The comparison refused none.

## Cost

Replacing an export of 200,000 claims (190 MB) took 2.0 s, and writing a new one 1.2 s. The comparison needs 8 bytes of disk for each claim of either file. The header has five more fields, which older programs pass over.
An export is refused if the old file cannot be read, or if its node has yet to get a claim that the last export's node had. So is one that shares nothing with the last because every kept finding was voided and all else expired in between.

## What is left

[785](785-rolled-back-lab-replaces-a-backup.md). And, by reading, a second loss erases the note that a first was accepted. That note decides only whether a purge marks records as left out, so it replaces no backup.

[850](850-healthy-lab-stops-its-backups.md) later made a refusal keep both files, and [854](854-retain-all-lets-a-backup-go.md) removed the rule on `loosened`.

Topic: Backups and exports
