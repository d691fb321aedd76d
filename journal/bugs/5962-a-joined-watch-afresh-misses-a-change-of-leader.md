# 5962. A joined watch that started afresh after a drop missed that an older finding had taken the lead

Found by a model that checked recorded histories, and repeated on real processes. Its cause, fix and tests are in [6181](6181-a-joined-pager-misses-an-expiry.md).

Topic: Watches and the pager
