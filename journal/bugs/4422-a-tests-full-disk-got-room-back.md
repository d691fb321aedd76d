# 4422. A test's full disk got room back

Found by CI. `TestNowFreesAFullDiskForGood` waited in vain for word of the full disk, on e79cfa2d.

**Cause.** The filler was written while the node packed a file of its log. That then gave back between 0.3 and 4 MiB, and a store that takes no claims says that it is full only below 64 KiB. On two crowded cores the set-up did so in 5 runs of 70, and with de97a1f's program in 4 of 80.

**Fix.** The set-up adds to the filler until the node says that its disk is full. The test's assertions are unchanged.

**Test.** The same set-up then left the disk full in 120 runs of 120.

A model that did not write the change read it, and found it as strict. It notes that the single fill remains for a released program, and in `test/retain_upkeep_test.go`.
An idle node with between 64 KiB and its headroom free also says that it is not full until the next publish, which the reference does not mention.

Topic: Tests
