# Breaking the upgrade and the packed log

A model that wrote none of level 3 ran labs of 1 to 5 real nodes, with up to 92,000 claims, and most histories once. Clients published, read and exported during the faults.
At the end the digests had to agree, `verify` had to pass, and each node's export had to hold every acknowledged claim that the policy keeps.

| History | Outcome |
| --- | --- |
| 0.3.0 with `compress`, a policy and a pool: upgraded, rolled back, upgraded and finalized, with 18 kills in the new program's first second and 25 after `finalize` | Held. Feeds resumed after each upgrade. After the rollback they got 410, and `expired` began again at 0. |
| An upgrade and 16 kills under `load`, with retractions and runs | Held: 164,350 counts and 500 findings were right. Exports were not compared. |
| An upgrade, `finalize` and kills on disks with no free byte | Held. The logs were packed once there was room. |
| An old `data/`, or a whole old folder, put back after `finalize` while cut off | Held, with either program: 503 or a refusal to start, and then a refill. |
| 0.3.0 killed in a drop, and upgraded | [A false loss](../bugs/1520-a-kill-during-a-drop-taken-for-a-loss.md). After the fix, 14 such kills held. |
| A policy on a full disk of packed files, with and without a kill in the drop | Nothing was lost, and the log halved. The 2 to 4 MB that this freed were too few to end the 507s. |
| The same with compressed files | [The log grew](../bugs/1521-a-drop-grew-a-compressed-log.md). After the fix it went from 13.0 to 8.1 MiB, and took claims again. |
| Kills, splits and wipes, with changing words, random bodies and bodies of 62 KB | Held, with and without a policy. Links did not yet carry packed claims. |
| A lab that is split before its first dictionary, and then healed and split in turn | Held. Each feed had every claim once. |
| 31 kills, 14 of them with a wipe, each within 2 s of a new dictionary's file, under constant drops | Held, through 57 dictionaries. |
| A search of the disks for expired text | [Found in dictionaries](../bugs/1522-expired-text-stays-in-a-dictionary.md). |

Not tried: power cuts, since the disks were in memory; damage to the index; watches and pagers; `records/recent`; large stores.

## Fault tests that level 3 had changed

- `TestAFullDiskGetsRoomBackFromCompressedFilesWhereverItCrashes` was weaker, and hid bug 1521. `TestADropShrinksACompressedLogOnAFullDisk` has the old history again.
- `TestAnUpgradeThatIsCutShortStillFindsItsPlace` is weaker. It starts from a manifest, so it now tests a rebuild and no longer a store of 0.2.0, whose position is [not checked](../design/one-manifest.md#positions).
- Five tests of memory keep their logs plain, so they do not bound reads of packed claims.
- The others in `internal/store`, `internal/blocklog` and `test` read as no less strict. None was run against a planted bug.

Topic: The store
