# 8350. Slow jobs still make more pulls (open)

[A lab that is slowed down should do no more work](../design/live-work-comes-first.md). In the simulation that holds for slow links, and for jobs that wait up to 200 ms beside them. It does not for slower jobs.

| Each job waits up to | Comparisons of 40 nodes in 30 s | When calm |
| --- | --- | --- |
| 250 ms, seed 3 (seeds 1, 2 and 4 held) | 154 | 150 |
| 300 ms, seeds 1 and 2 | 18; 164 | 132; 137 |
| 1 s and 2 s, seed 1 | about 500 | 132 |

We first lowered the test's wait from 300 to 250 ms. When seed 3 failed there too, that variant became this case.
The cause is not traced. The nodes changed uplinks more often in the runs with more comparisons, and each new link costs a pull.

Its case is `test/open/long/8350-slow-jobs-still-make-more-pulls.py`.

Topic: The mesh
