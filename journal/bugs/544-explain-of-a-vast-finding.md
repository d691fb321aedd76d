# 544: `explain` of one finding killed a node

**Found by** a model, in an earlier check. A finding had 200,000 claims with 64 pieces of evidence each, and explaining it killed a node that had 1 GiB.

**Cause.** 32 bytes were kept for each piece, and a table of their digests. **Fix.** Past a million pieces none is kept, and a few of each origin are asked about at a time. [vast-evidence.md](../design/vast-evidence.md) has the options.

**Test.** `TestVastEvidenceIsWeighedWithoutBeingKept`. The case that showed the bug peaks at 311 MiB.

**Cost.** Time: with two origins that had copied everything, the first answer took 57 s of work, and later ones 2.9 s.

Topic: The API, clients and the page
