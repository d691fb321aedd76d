# 517. After a heal, the healed nodes can crowd a slow one with comparisons

The first of its two causes was mended first. The first fix for the second was taken out, since it caused [bug 712](712-small-backlogs-queue-for-turns.md).

Found by a model, when a draft of the fix for [bug 503](503-backlog-on-a-one-way-link.md) shifted the simulation's random draws and `TestNodesThatHaveHealedWaitForASlowOnesLiveClaims` failed on seed 2.
It is older than that: without the draft it fails on seeds 9 and 10 of the first ten, with 1.0 and 2.5 MB of requests against a limit of 0.58. With the draft, seed 6 had not agreed after 60 s.
The slow node there needs 40 s for its backlog alone. It has not been seen on real processes.

**Cause,** from a trace of two failing seeds. The slow node has 5,000 claims of its own, and serves about 360 a second. Once one node starts to fetch them, the others get them from it in small parts.
Each then seeks a turn, has repaired under 4,096 claims in that search, and so counts as behind. That lifts the rule that spares a busy peer. Half a dozen nodes each compare with the slow one every second or two,
at 150 to 200 KB a time, and fetch nothing from it.

A second cause showed once that was mended. When the slow node had finished, each of the others soon lacked under 4,096 of its claims, needed no turn, and fetched them from it. It served them seven times over.

**Kept.** A node counts as behind only until it has pulled a large backlog in this *heal*, where it was in this search.

**Tried and taken out.** A backlog of over 64 claims needed a turn if its comparison had taken 0.5 s. That time does not show whose fault the delay is, so nodes on narrow lines of their own queued at an idle peer.
It is the second change in the table. What is left is the first alone: seed 32 has not agreed after 60 s.
A fix would need the peer to say that it is itself the bottleneck.

| In the simulation | Seeds | Too many requests | Not agreed in 60 s | Usual time to agree |
| --- | --- | --- | --- | --- |
| Before | 20 | 3 | 1 | 28 to 56 s |
| The first change alone | 40 | 0 | 2 | 45 to 60 s |
| The second alone | 72 | 6 | 0 | 26 to 42 s |
| Both | 72 | 0 | 0 | 37 to 43 s |

A turn for every backlog of over 64, 512 or 1,024 claims did as well on twelve seeds. We did not keep that, since it would hold up the small backlogs of quick peers too.

**Test.** `TestASlowNodeIsNotCrowdedWithComparisons` fails without the first change.
`TestASlowNodeIsNotCrowdedForItsOwnClaims`, which needed both changes, went with the second.
With both, the older scenarios failed on only five seeds of eight when the rule that spares a busy peer was switched off. So that rule now has its own, `TestABusyPeerIsSparedAnExpensiveComparison`: 30 KB of requests with it, and 328 without, on each of six seeds.

**Cost.** A claim that only a slow, busy node holds now waits until that node has finished its backlog, where crowding brought it about 10 s sooner on half of the seeds.

**Fixed** that way: a peer whose store takes 200 ms over a job says so, and small backlogs then take turns at it. `TestSmallBacklogsTakeTurnsAtASlowPeer` fails without that. [On 60 seeds](../design/the-simulation-on-any-seed.md) the lab agreed within 48 s.

Topic: The mesh
