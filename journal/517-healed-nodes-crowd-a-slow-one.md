# 517. After a heal, the healed nodes can crowd a slow one with comparisons

Found by a model, when a draft of the fix for [bug 503](503-backlog-on-a-one-way-link.md) shifted the simulation's random draws and `TestNodesThatHaveHealedWaitForASlowOnesLiveClaims` failed on seed 2.
It is older than that: without the draft it fails on seeds 9 and 10 of the first ten, with 1.0 and 2.5 MB of requests against a limit of 0.58. With the draft, seed 6 had not agreed after 60 s.
The slow node there needs 40 s for its backlog alone. It has not been seen on real processes.

**It is open.** Its case is in `test/open/long`. No fix has been tried.

**Cause,** from a trace of two failing seeds. The slow node has 5,000 claims of its own, and serves about 360 a second. Once one node starts to fetch them, the others get them from it in small parts.
Each then seeks a turn, has repaired under 4,096 claims in that search, and so counts as behind. That lifts the rule that spares a busy peer. Half a dozen nodes each compare with the slow one every second or two,
at 150 to 200 KB a time, and fetch nothing from it.

Any change that shifts the draws can move this onto one of the seeds that CI runs.
