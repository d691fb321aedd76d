# 4153. Half of a restore is still served after some faults

Found by a model that tested the fix for [3252](3252-a-restore-pages-resolved-bugs.md) from outside. The faults are a lone node's restart (4153), a split (4154, 4157), a node of the last release (4158), and a killed restore that is not run again within 30 s (4160).

They are not fixed. A hold that never lapsed would end 4154 and 4160, but one dead machine would then stop the lab's reads for good. Still to try: keep holds in the manifest; refuse while a peer is too old; and send each resolve with its ancestors first, so that a part is seldom wrong. [The design](../design/holding-reads-for-a-restore.md) has the rest.
