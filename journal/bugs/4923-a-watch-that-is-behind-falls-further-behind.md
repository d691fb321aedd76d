# 4923. A watch that was behind fell further behind

Found by `TestExpiryThroughAllFaults`, at 1502c18d. Three watches on one node began 25 s before the load ended, and had not named all that stood 170 s later.
They had 11 voids to pass, and gave 25 to 45 events a second. On a node whose watches had two, one gave 330.

**Cause.** To tell whether an event is outdated, a watch evaluated its finding twice for each later void or revocation. The rules of level 4 made each evaluation dearer
([4924](4924-conclusions-are-slower-to-evaluate.md)), and since [4246](4246-a-void-and-a-restart-hide-a-rise-and-fall.md) a restart no longer merges those records into one.

**Fix.** A watch keeps the list of the findings that each later record touches, and evaluates only those again.

**Measured.** On that run's store of 526,000 claims, behind 11 voids, a watch gave 3,623 events in 8.0 s, against 1,612 in 8.6 s before. That is one run of each, side by side on busy cores.

**That was not enough.** At 4b7e82a1 the same test failed again. The watches had named what stood, and then spent over 78 s passing ten voids. A void's list had nearly every conclusion of
each origin that it reached, since the traces of its findings were joined into one, and one common bit was a match. Each trace is now tried alone, and a walk of the ancestors settles each match.

| On that run's store, one run each | Seconds to follow 30,000 claims and ten voids, with the same 868 events |
| --- | --- |
| Joined traces | 15.4 |
| Each trace alone | 9.5 |
| And the walk, on cores that were less busy | 2.1 |

**Test.** `TestAWatchThatIsBehindPaysLittleForVoidsOfOtherFindings`, and `TestAVoidTouchesOnlyTheConclusionsThatRestOnItsFindings`, which each failed before.

Topic: Watches and the pager
