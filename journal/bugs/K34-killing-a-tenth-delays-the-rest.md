# K34. Killing a tenth of a lab delays the rest (open)

With a tenth of [1,000 nodes](../measurements/a-thousand-nodes.md) killed or cut off, the others' claims took 34 and 7.9 s to count, and 28 and 12 s after the return. The cause is not traced, and no fix has been tried.

Its case, `test/open/long/K34-killing-a-tenth-delays-the-rest.py`, has 100 nodes on four cores. **It shows the delay after the return, and not that during the absence.** These runs were at cd7f4c3e, on cores that other work shared.

| Ten nodes are away for | p99 while away | After the return |
| --- | --- | --- |
| 90 s | 0.7 s; 0.2 s | 28.7 s; 5.6 s |
| None is killed | 2.6 s | 1.6 s |

The ten catch up on the same cores as the rest, which machines of their own would not. In one earlier run a survivor refused a publish with 429 after the return, so a probe now tries again, and that wait counts.

**What did not show it.** With an absence of 15 s, at fdd3cf9e, the p99 was 0.1 and 0.3 s. With 30 s it was 2.5 s after the return, but a run with no kill missed the target of 0.6 s too.
So the case's limit is 5 s, which is above that noise.

Topic: The mesh
