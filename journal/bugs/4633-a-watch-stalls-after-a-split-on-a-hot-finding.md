# 4633. A watch stalls after a split on a hot finding

Found by a model that tested from outside, in [the new rules of counting](../design/judging-a-root-at-home.md). Both sides of a split reported one crash 3,000 times, and concluded from it. After the heal a watch paged nothing for over 60 s.

**Cause.** Each report that came late had the watch examine all its origin's conclusions, and each of those read the crash's whole finding again.

**Fix.** A late claim that repeats no name affects no conclusion. Readers that are behind share one reading of the finding.

**Test.** `TestAWatchThatIsBehindReadsTheRootsFindingOnce`.

Topic: Watches and the pager
