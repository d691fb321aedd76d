# 1652. The index takes a full disk's last room, and expiry frees nothing

Found by `TestARebuildOnAFullDiskLeavesRoomToCollect`, which failed 9 of 332 runs on a busy machine. A full store gives up its reserve so that it can collect.
If the index's commit after the drop only just fitted in that room, the log had a few kilobytes in which to move its survivors. It wrote ever smaller files until none was left, and stayed full for good.

Fixed: a full store commits a drop only if 512 KiB would be left. Otherwise the log shrinks first, as it already did when the index did not fit.
See `TestAnIndexThatOnlyJustFitsLeavesTheLogRoomToShrink`.

Topic: The store
