# K34. Killing a tenth of a lab delays the rest (open)

With a tenth of [1,000 nodes](../measurements/a-thousand-nodes.md) killed or cut off, the others' claims took 34 and 7.9 s to count. The cause is not known, and no fix has been tried.

Its case, `test/open/long/K34-killing-a-tenth-delays-the-rest.py`, has 100 nodes on four cores, and **has not shown the bug**. At fdd3cf9e its p99 was 0.3 s, against a limit of 0.6.
Each probe then waited for the last, so a long stall would have counted only once. They now begin at a fixed rate, and the p99 of one such run was 0.1 s.
