# 104. After damage, `drain` passed over claims that were whole in the log

Found by a model that tested the operator's tools. A cut-off node acknowledged 1,000 derivations from one observation, whose record was then damaged. In the rebuild 849 of them found no room in the pool. The observation came back, `drain` exited 0, and they went with `data/`.

The replay counted such records for one warning, and trusted peers to send them again. No peer had them. They were in neither the index nor the pool, so no handover, gauge or later start knew of them.

The store now makes an empty file, `left-out`, before its index passes over such a record. While that exists, the gauge is above 0 and `drain` refuses, saying why. Whenever the store has grown, the node reads its log again and accepts the records whose ancestors are back. That takes up to a tenth of its time, and ends when none is left.

| Other option | Why not |
| --- | --- |
| Let a replay ignore the pool's budget | One early claim can have most of the store beneath it, at 76 bytes of memory each and a second copy on the disk. |
| Put them in the pool as room appears | A purge would be followed by a refill. |
| Only refuse to drain | The claims would stay unseen until an operator forced a rebuild. |

A record from before the horizon is tried but not waited for. A rebuild can meet expired claims whose parents have gone, and they would block every drain.

Without the fix, `TestADrainCoversWhatDamageLeftOutOfTheIndex` printed "the peer holds 11 of 101 claims". A sound store pays one failed `open` at each start.

Topic: The mesh
