# 11113, 9801, 11100, 13050. The wrong nodes passed calls

A model testing real processes found them all.

| No. | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 11113 | A moved node gave 404 for its own 202, and an echo of it counted. | Every untrusted disk was taken for an empty one. | Only a disk that began empty passes calls. The manifest records that, so a refill goes on passing after a restart. |
| 9801 | A rebuilding node gave 404 for its own 201, once the other holder was wiped or retired. | Its stand-in had only to meet every node, whatever had become of their disks. | It declines while any other node owes, may owe or is excused, and if one has left the roster that the guest had at its stop. |
| 11100 | In a lab that was ever restored, a wiped node passed nothing. | It is held by every past restore until it is full. | The guest's hold is ignored. A peer that is held declines. |
| 13050 | A rebuilding ephemeral node gave 404 for its own 201, while both other holders were down. | The rule for rebuilds was skipped for an ephemeral guest. | It holds for every guest that has kept its disk. |

A wiped node owes until it has been in sync with every other, the guest included. So one that owes nothing has all that the guest had after that wipe, and no clock is compared.
The other way was to record at a clean stop that a majority held all. No node knows that without asking a majority, and no stop of an earlier release has recorded it.

**Cost.** A moved, rekeyed, old or damaged disk gives 503 until it is ready. So does a rebuild, if another node was wiped, rebooted, added or retired while this one was stopped.

See `TestOnlyAnEmptyDiskOrACleanRebuildPassesCalls`, `TestWhichDisksBeganEmpty`, `TestNoNodeStandsInForAKeptDiskWhileAnotherOwes`, `TestNoNodeStandsInForAKeptDiskOnceAnotherHasLeft`, `TestNoNodeStandsInForAnEphemeralKeptDiskUntilItHasMetAll` and `TestAGuestThatIsHeldPassesCallsToAPeerThatIsNot`.

Topic: Running a lab
