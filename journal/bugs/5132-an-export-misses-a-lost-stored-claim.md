# 5132. An export misses a lost claim that was called stored

Found by a model that tried to break the fix of [K6](K6-an-export-after-two-disks-are-lost.md). The export exited 0 in four ways.

| Cause | Fix |
| --- | --- |
| A batch that ended with a pending claim noted none. | Its last accepted claim is noted. |
| A start on an empty store wrote the note afresh, so a second wipe forgot it. | The note is carried over. |
| The operator's word gave up claims by their dates, and so later ones that were backdated. | It goes by when they were stored. |
| A retry of an old claim replaces the note. | The note [only moves forward](K6-an-export-after-two-disks-are-lost.md#a-retry-of-an-old-claim). |

**Test.** `TestALostClaimIsNoticedThoughItWasBackdatedAndItsNodeWipedTwice`.

Topic: Backups and exports
