# 1580: A forget deletes the last sound snapshot

A model found this by reading, and showed it on a real node.

**What went wrong.** `backup --forget-older-than` read the snapshots and trees that would stay, but none of their packs. After a drop, a run moves the
survivors to a new pack. With one bit of that pack flipped, the older snapshot still had the old survivors. The forget deleted it and exited 0, and a restore then gave 0 of 22 claims.
The manual's order, forget and then check, would have named the damage just too late.

**The fix.** A forget first reads all of the newest snapshot, and deletes nothing if that is damaged. It always keeps the one that it has read.
So it now costs about as much as a `--check`. It reads under the shared lock, so runs go on. The test is `TestForgettingKeepsTheLastSoundSnapshot`.

**Not chosen.** To require every kept snapshot to be sound would stop `30d` from freeing anything for 30 days after one bad bit, since `--repair` mends only the newest.

**A second way,** found by another model that read the fix. `--repair` through a node that had lost the same claims left the damaged pack out, so its snapshot looked whole, and the next forget deleted the sound one. Such a repair now fails, and the same test covers it.

**A third way.** If the oldest snapshot that stayed was damaged, a forget could delete the only sound copy of claims that had since expired. It now reads that one too, and for each damaged file keeps the newest older snapshot that does without it. The test is `TestForgettingKeepsWhatStandsInForADamagedOldSnapshot`.

**A corner with no case,** seen only by reading. If the damage is in a pack's list of keys, and the node has lost those claims without knowing it, nothing tells that they are lacking.

That corner was [shown and fixed later](../design/corners-that-had-no-test.md).

**The rest.** That fix counted claims, so new ones in the same slice still hid the loss. A run now does without a section that it cannot read only if the node has the snapshot's [bookmarks](../design/lost-or-expired.md), or the same digest there. Otherwise it fails until one has `--assume-expired`. The test is `TestForgettingKeepsTheLastCopyOfAClaimThatCannotHaveExpired`.

Topic: Backups and exports
