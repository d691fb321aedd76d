# 5961. Under a total, a joined pager that was away during a drop never reported its bug's fall

Found by a model that checked recorded histories, and repeated on real processes. Its cause, fix and tests are in [6181](6181-a-joined-pager-misses-an-expiry.md).

Topic: Watches and the pager
