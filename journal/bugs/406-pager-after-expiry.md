# 406. A finding expired and was found again, and neither was reported

Found by a model in an earlier round of tests. A drop made no event, and the pager resumed from its cursor, so it went on believing that the finding stood. The new rise was then no news.

It was mended with [watches that cross a drop](../design/watching-across-a-drop.md), which has the design and its cost: an open watch is told of each fall, and an older cursor gets 410, so that the pager starts afresh and asks.
`TestAWatchReportsAFindingThatExpiresAndReturns` covers a pager that runs through the drop and one that is stopped. The first case now hears rose, fell and rose.

Topic: Watches and the pager
