# 105: A node vouched for a log file that it no longer had

**Found by** a model that tested disks. B started without a file from the middle of its log, was ready at once with A's digest, and confirmed A's drain. After A's
wipe both held 86,175 of 90,000 acknowledged claims.

**Cause.** Opening checked the index against the log's last record alone, and pulls and confirmations are answered from the index. A gap in the files' numbers proves nothing, since expiry leaves such gaps.

**Fix.** `CheckLog` reads the last claim that the index has in each file, found by bisection. A file that is missing or cut short causes a rebuild. The store then
falls short of its [receipt](301-a-store-knows-what-it-has-lost.md), which also shows the loss when the index has gone too.

**Test.** `TestAStoreKnowsWhatItHasLost`: a middle file gone, cut by a byte, and gone with the index. It uses the receipt, so it cannot run on the code before.

**Cost.** At each start, one record and up to 28 rows of the index are read for each file of the log. That was not timed on a large, cold store.

Topic: The store
