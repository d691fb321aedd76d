# 841. A pager's first start walked the ancestry of untouched findings

**Found by** a model that tested the fix for [763](763-from-now-heeded-later-retractions.md), which caused it. One finding had a conclusion on a chain 50,000 deep, and 200 unrelated claims came during the wait. The first page of `--from now` took 18 to 28 s, for 0.03 s before.

**Cause.** When the list of later claims grew too long, every finding was judged again, with a call for each ancestor.

**Fix.** A retraction changes a count only by withdrawing a statement. So the pager first reads the finding's own claims, and judges it again only if one that is withdrawn now was not so at the start (`confirm` in `pager/past.go`). The first page takes 0.04 s, or 2 s (for 19 s) with the chain inside the finding and 50,200 later claims.

**Test.** `TestFromNowMakesNoCallForEachCopyOrAncestor` counted over 100 calls in its three chains without it. `TestFromNowAgreesWithWhatTheNodeHadSaid` passed with 12 other seeds too.

**Cost.** By reading, there is still a call for each ancestor of a conclusion whose roots are withdrawn, and of every conclusion in a finding that a retraction did change.

Topic: Watches and the pager
