# 5000. After any void, a pager paged a bug that it had reported as expired

Found by a model that checked a record of real pagers under load. A pager that was behind reported a fall, a rise of a bug that no node had, and a fall again.

**Cause.** The pager learnt of the expiry by asking, and gave that state the records of its last report. An older event, still unread, had one more record. Each then seemed to have something that the other lacked, which lets a rise through.

**Fix.** Records put no state ahead of one that has no claims.

**Test.** `TestNoRecordBringsBackAFindingThatHasExpired`.

Topic: Watches and the pager
