# 5963. A pager that was behind paged expired findings when the fall and the rise had one horizon

Found by a model that checked recorded histories, and repeated on real processes. Its cause, fix and tests are in [5960](5960-a-slow-pager-pages-an-expired-finding.md).

Topic: Watches and the pager
