# 4151. A watch misses what agents do during a restore

Found by a model that tested the fix for [3252](3252-a-restore-pages-resolved-bugs.md) from outside. It compared only the two ends of the hold, so a live regression gave no page.

It now [passes over only wholly old findings](../design/holding-reads-for-a-restore.md). The test is `TestAWatchPassesOverOnlyTheFixedBugsOfARestore`.

Topic: Watches and the pager
