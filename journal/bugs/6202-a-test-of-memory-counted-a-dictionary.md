# 6202. A test of memory counted the making of a dictionary

Found by CI, at 089942c0. `TestAPeerThatStopsReadingCostsBoundedMemoryAndDelaysNobody` saw the heap grow by 80 MiB, where it allows 64.

**Cause.** The test was wrong. It measures the whole process, and a second after a store opens, that may begin to make a dictionary. Two profiles had 40 and 71 MB in `Log.renew`.
On busy cores the growth ranged from -75 to 78 MiB, and passed the limit in 4 runs of 96. So the test could also have hidden a leak.

**Fix.** Its stores keep their logs plain. The limit and the peer's requests are the same. In 96 such runs the growth was -11 to 4 MiB, and 1 MiB in most.
The peer now always fetches from plain files. Before, it did so unless packing happened to end first.

Topic: Tests
