# 407. A pager that was moved in a split paged a retracted finding again

Found by a model that followed up [404](404-pager-moved-in-a-split.md), which has the fix and its cost. The pager forgot a finding once it fell, so the side that lacked the retraction seemed to tell of a new one: five pages, and five more falls after the heal.

The row "a side without the retraction" of `TestAMovedPagerBelievesOnlyWhatIsLaterThanItsReports` reported `+f` without the fix.

Topic: Watches and the pager
