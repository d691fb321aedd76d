# 3365. A moved pager missed a regression

Found by a model that tested from outside. A bug was resolved and came back unseen, and was not paged.

The pager judged by dates whether the resolve had closed what it reported. A finding that is open after an unseen resolve pages. This undoes [409](409-open-pager-pages-with-no-rise.md), whose repeated page is the lesser error. See [the design](../design/a-watch-keeps-its-place.md).

Shown by `TestAMovedPagerBelievesOnlyWhatIsLaterThanItsReports`.

Topic: Watches and the pager
