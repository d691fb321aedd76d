# 113. A restore that stalled lost first witnesses to expiry

Found by a model that tested the operator's tools.

## How it showed

300 findings each had a witness of 20 days ago and one of 2 days ago, and so were kept for good. The export was piped into `restore -`, and the pipe stalled for 75 s.
The restore exited with 0, and all 300 counted 1.

## Cause

An export has old claims before the later ones that keep them. `restore` loaded the policy first, and the node takes a restore for ended after a minute without a piece.
So it judged the first witnesses alone. The policy's grace of an hour, which came later, made the first script pass. But it only moves the fault to a longer stall or a shorter grace:
with `--grace 3s` the script again lost all 300, and with the fix it keeps them all.

## Fix

`restore` sends the export's policies last, and only if the whole file was read. A lab that is founded again then has no policy while claims come, and no timer matters.

A lab may have a policy of its own. The status now has `expired`, and a restore of more than one piece fails if that has changed, saying how to repeat it safely.

| Option | Why not |
| --- | --- |
| A longer pause before a restore counts as ended | Some stall is longer. |
| Calls that begin and end a restore | One that never ends stops expiry, so it needs a time-out, and that is the same fault. |
| Have the command time its own pieces | It repeats the node's rule, and misses a restart, and pieces of duplicates, which the node does not count. |
| Compare the horizon | A cut that judges restored claims need not move it. |

## Tests

Without the fix, `TestThePolicyIsRestoredAfterTheClaims` printed "the node got [policy piece piece]", and `TestARestoreThatExpiryInterruptsFails` got no error.

## Cost

A new lab's disk must hold the whole export, which the old one did. Under a live policy, a restore that an ordinary cut falls into fails though it may have lost nothing.

Topic: Backups and exports
