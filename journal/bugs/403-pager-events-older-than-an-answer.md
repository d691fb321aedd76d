# 403. After a move, one fall was reported as fell, rose and fell

Found by a model that tested the clients, with a webhook that took 1.5 s. The pager asked for a finding's present state and reported its fall, while older events of the stream were still unread. It then took the old rise for news.

A fall that was learnt by asking is now remembered with its number of claims, and a rise on no more than those is disputed: see [404](404-pager-moved-in-a-split.md), also for the cost.
Waiting for the stream to be idle was considered first. Under load it never is, and a proxy can hold events back while it looks so.

The row "events older than an answer" of `TestAMovedPagerBelievesOnlyWhatIsLaterThanItsReports` reported `-f +f -f` without the fix.

Topic: Watches and the pager
