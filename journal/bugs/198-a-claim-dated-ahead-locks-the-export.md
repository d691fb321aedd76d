# 198. After a whole restore, one claim that was dated ahead kept exports refused

Found by a model that read the fix for [193](193-export-after-every-disk-is-lost.md), which caused it.

## How it showed

All three disks were lost and restored. One claim was dated 15 s ahead. Each node held all 201 claims, and refused exports with "has lost 1".

## Cause

A claim that is dated after the moment at which the node caught up was taken for a new one, and did not lower the count of lost claims.

## Fix

`flushed` also has the highest clock that the node had taken. Claims between the catching up and that clock are counted apart, and lower the count once the claim with that very clock is back, as after a restore.
In a lab that is not restored it never comes, so new claims still make up for nothing.

| Option | Why not |
| --- | --- |
| A margin, or counting all up to the highest clock at once | New claims of a busy lab would clear the count, as in 193's first form. |
| Count every claim, now that [199](199-unflushed-node-exports-nothing.md) compares the files | A pipe, or a series of dated files, has only the node's count. |

## Tests

Without the fix, `TestLostClaimsThatAreDatedAheadCountOnceTheLatestIsBack` got 5 for 2. The first case passes, and so does a form with five claims ahead from three nodes, out of order.

## Cost

`flushed` is 16 bytes longer, and an older one reads as before. The writer looks at the clock of each claim that it accepts.

If the latest claim was dated ahead and returns without the rest, as from an older export, the new claims that are dated before it lower the count. The comparison of 199 still keeps the backup.

Topic: Backups and exports
