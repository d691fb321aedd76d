# 511. After a drop, a rebuilt index made a sound disk pass for an old one

Found by a model that tested the core, at 8ea00bc.

## How it showed

With one node of three down, a second was started without its index. It logged that its disk was older than it had been, and both running nodes refused reads until the third was back.

## Cause

A rebuild gives dropped claims no numbers. So the positions in `flushed` and `mesh.state` lay past the new head, just as they do when a log has lost claims.

## Fix

`flushed` also says how many of its claims have been dropped. After a rebuild the store counts those before the log's end that it names. If all are there, and the last has its stamp or may have been dropped, nothing is lost, and `flushed` is restated in the new numbers.
It then vouches for the positions in `mesh.state` until that file has been written again, so a crash in between does no harm. Nothing depends on which process began the rebuild, and `verify` judges alike.

| Other way | Why not |
| --- | --- |
| Look for the stamp at a lower position, as an upgrade does | It also passes a log that has lost a file in the middle, and fails if the last claim was dropped. |
| Number a rebuilt index from the count of dropped claims | The head is then as it was, but older survivors move. A cursor that names both would pass for valid, and skip items. |
| Accept at least as many claims as before | A damaged `log/dropped` brings records back, which could hide a lost file. |

## Tests and cost

`TestARebuildAfterADropIsDoubtedOnlyIfClaimsAreLost` has sound and damaged logs, with the last claim kept and dropped, and two starts. Without the fix the sound ones were in doubt.

`flushed` grows by 24 bytes, and `TestAReceiptWithFewerFieldsIsRead` opens the shorter one. If power fails within a second of a drop and the index is lost too, the count can be out of date. The node then catches up as before.

Topic: The store
