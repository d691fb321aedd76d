# 6023. A power cut takes the list of stored claims

Found by a model that tested from outside. Two nodes alone had a stored claim. One lost power 3 s or 20 s later, and both came back without `data/`. Exports succeeded without the claim.

**Cause.** Neither the [list](K6-an-export-after-two-disks-are-lost.md#a-later-claim-that-survives) nor the manifest's note is flushed for that claim, so both wait for the kernel.

**An attempt.** We flushed the list before each 201, and the case held. On two nodes whose flushes were delayed by 50 ms, the median of 40 publishes went from 105 ms to 157 ms: a third flush after the two that it waits for now.
No publishes shared that flush, and it left out the file's name and a node's first note, without which a start deletes the list. It had not been through the fault tests, so it was not kept.

**Not fixed.** Left to try: list a claim before its copies are confirmed, within the flush of the manifest that it waits for already, and mark it afterwards. An unmarked entry would then need a rule of its own. A flush each second would only narrow the gap.

**Ended** with the list of stored claims: [an export now says what it vouches for](../design/what-an-export-vouches-for.md).

Topic: Backups and exports
