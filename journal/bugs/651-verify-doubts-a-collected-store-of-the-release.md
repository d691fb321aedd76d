# 651. `verify` says that a sound store of 0.2.0 has lost claims

Found by a model that tested the operator's tools. A node of 0.2.0 collected and was killed. This program's `verify` said that the log lacked claims, and exited with 1. The release's own called it sound.

By reading, `mesh.state` names a position in the old index. The rebuild numbers the claims afresh, and looks for the claim that was at that position. That one had expired, so a sound store and one that lost its end look alike.

Passing over the check in a collected store would call a real loss sound. We did not try to tell the two apart by the list of dropped records. It is a false alarm, and ends with the first start of the new program.

A later reading found no whole fix, and none was built. A saved position that is no higher than the number of claims held shows that the log's end is there, but a store that has collected for long has a higher one.
The list of dropped records says where the log ended at the last drop, but not whether `mesh.state` was written before that, nor how many claims have gone.

**Fix.** `verify` now passes over that one check where it cannot be made: an earlier release's index, no receipt, a log that has dropped claims, and no damage found in it. So such a store that has lost whole records from its end
is called sound. It is what the store's own release says of it, and a start still takes the disk for an old one. To report a loss on no evidence was the worse error. Without the fix, `TestVerifyPassesAStoreWhoseSavedPositionHasExpired` got the false alarm.

**The rest.** Every release's index begins its last commit with how many claims it held, and names the log's last drop. Where no manifest says what was flushed, `verify` now reads that before the rebuild,
and reports a store that holds fewer with no drop since. Test: `TestVerifyFindsThatACollectedStoreOfAReleaseHasLostRecords`. Records that came after that commit, on a node that was killed, are still not vouched for.

Topic: The store
