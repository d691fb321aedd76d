# 3250. A pager took a thinned finding for one that had expired

Found by a model that tested from outside. Under a total it reported a fall to 0, and paged again.

It inferred an expiry if none of the reported claims was left. A version says when a thinned finding began. See [the design](../design/a-watch-keeps-its-place.md).

Shown by `TestThinningMakesUpNoFallAndHidesNoRegression`.

Topic: Watches and the pager
