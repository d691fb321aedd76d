# 4692. A moved joined pager pages an open bug again

Found by a model that tried to break this release's fixes. A long-resolved finding was linked to the bug, and one more agent saw it, while the pager was away.

**Cause.** It is the cost of [4242](4242-a-moved-joined-pager-misses-a-regression.md)'s fix, which stays since that missed a page.

**Not fixed yet.** Left to try: have events give the time of the oldest open sighting's code, so that the pager can compare a resolve with it.

**Ended** by [a change of rule](../design/a-pager-reports-the-present.md): the pager reports how things stand, and replays nothing. What is said above of open cases is from before that.

Topic: Watches and the pager
