# 5061. `upgrade finalize` misses a full node that has gone back

Found by a model that tested from outside. An upgraded node's disk filled, and it was put back on de97a1f. `upgrade finalize` went ahead, and the node stopped once it had room.

**Cause.** A node's release is in its address record, and one that cannot save that tells no peer.

**Fix.** A health report, which needs no disk, now has its node's level. If a report says that the disk is full or cannot be written, and has no level, the roster's health shows that node at level 3, and so `finalize` refuses.
To refuse beside any full disk would be simpler, but a full lab may need the next level to get room.

**Test.** `TestAFullNodeMustReportItsLevelToBeTakenForUpgraded`.

**Cost.** One optional field. An earlier release drops it in passing, so a full, upgraded node can be listed as behind until it restarts or gets room. A node that went back a moment ago can still be missed (K75).

Topic: Running a lab
