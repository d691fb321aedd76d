# 308: 0.1.0 served a newer store wrongly

**Found by** a model's earlier check. 0.1.0 opened a later release's store, rebuilt the index, counted retracted claims and showed withheld text.

**Cause.** No file that it checks had changed its version. **Fix.** It came with [feature levels](../design/feature-levels.md), which has the options: a bare header as segment 0 of the pool, which both earlier releases refuse.

**Test.** `TestEarlierReleases` runs the earlier programs on such a store. The case that showed the bug holds: refused, and unharmed. **Cost:** one file of 20 bytes.

Topic: Running a lab
