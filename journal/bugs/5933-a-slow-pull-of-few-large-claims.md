# 5933. A slow pull of few large claims is never replaced

Found by a model that tested from outside. A node that had missed 4,000 claims of 16 KB began to pull them over 3 Mbit/s. A peer on an unlimited link came back 3 s later.
After 70 s the node had half of them, and refused reads. The same bytes in 6,000 or 40,000 claims took 1 s. de97a1f does the same.

**Cause (read, not traced).** A pull's size is judged by its number of claims, and no other pull can replace one of under 4,096.

**Not fixed, and no fix was built.** The node does catch up, at the slow link's pace. Left to try: count bytes too, in `pull.isLarge` and `leavesToOthers`.

**Fixed later.** A pull is large once its claims are seen to take over 4 MiB, and a rival pull takes their size from it. The node then had all 4,000 claims 3 s after the quick peer returned, in one run. `TestASlowPullOfFewLargeClaimsIsLeftToo` covers it.

Topic: The mesh
