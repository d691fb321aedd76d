# 114. A restore evicted the founder that took it

Found by a model that tested the operator's tools.

Bundles for recovery were made ahead of need, and the live lab then gave one founder new keys. When the lab was lost, the export's records were later than the bundles', and superseded them for good.
The restore stopped with a 401 after 0 blocks, on a node whose key and tokens were now dead. Founding on a machine with a slow clock does the same.

`cluster init` has no records to follow, so only its clock orders its enrolments after the old lab's. `restore` sent the records without looking at what they would end.

It now merges them with the node's in memory first (`identity.PlanMerge`). If they would supersede, retire or revoke a node's key that the export does not know, or supersede such an agent's, it
sends nothing. It names the keys, and the time after which they must be signed. A key that the export does know may end, since that is the old lab's own decision.

We looked for a way to go on instead. The later enrolments cannot be left out, since claims are signed by them. Letting a founder's always win would let the first lab's founders beat their own replacements.
Only the authority can put the keys in order, and `restore` does not have it.

Without the fix, `TestARestoreThatWouldEndTheNewLabsKeysChangesNothing` printed "the restore gave <nil>" and "the new lab's token gets 401". The cost is one read of the node's records.
If the old lab's records are dated in the future, the new one must be founded on a clock that is as far ahead.

Topic: Backups and exports
