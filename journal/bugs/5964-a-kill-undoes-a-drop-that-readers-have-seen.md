# 5964. A kill undoes a drop that readers have seen

**Superseded** by [expiry waits, and records](../design/expiry-waits-and-records.md): the manifest now has the cut before the drop shows.

Found by a model that tested from outside. With each flush delayed by 200 ms, a lone node gave 410 for an old claim, and was killed at once. After its start the claim gave 200 for a whole grace, and the status had no horizon. Nothing is lost. de97a1f does the same.

**Cause.** Readers see a drop before it is durable, as in [381](381-watch-after-an-undone-drop.md).

**An attempt.** We held back the reply to each read from a drop until the log had recorded it. The case then held. These are single runs:

| The node | Slowest read now | With the wait |
| --- | --- | --- |
| 30 claims, and flushes of 200 ms | 0.02 s | 2.2 s |
| 600,000 claims, nearly all dropped, on a quick disk | 0.03 s | 0.04 s |

So reads stop for about eleven flushes and a commit of the index, on all nodes together, where they are promised to go on. The wait had no bound on a disk that is full or hung, did not cover open streams, and was not measured in a large store. It was not kept.

**Not fixed.** Left to try: that wait with a bound, or a durable note of the horizon before the drop, by which a start drops again before it answers.

Its case is `test/open/5964-a-kill-undoes-a-drop-that-readers-have-seen.py`.

Topic: Expiry
