# 7116. A new disk on a narrow line stores next to nothing for minutes (open)

One node of four starts on an empty disk, behind a line of 1.2 Mbit/s. The lab has 40,000 claims, about 26 MB, of which that line can carry some 15,000 in 75 s.
At 8f388021 the node had by then received 10.5 MB, and held 1,644 claims. That is one run, on a busy machine. [The new rules for pulls](../design/live-work-comes-first.md) did not mend it.

Its case is `test/open/long/7116-a-new-disk-on-a-narrow-line-stores-nothing-for-minutes.py`.

Topic: The mesh
