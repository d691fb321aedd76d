# 408. The pager took a proxy's 404 for a fall

Found by a model that followed up [404](404-pager-moved-in-a-split.md). A proxy had no route for 2 s, and the pager sent five falls at 0 of 0 nodes, and then five pages. It looked only at the status code.

A 404 or 410 without the header `Echomem-Connected` is now no answer, and the pager asks again half a second later. It costs nothing.
The row "a proxy's 404" of `TestAMovedPagerBelievesOnlyWhatIsLaterThanItsReports` reported `-f +f` without the fix.

Topic: Watches and the pager
