# 3761. The replay of a thinned finding made up a fall

Found by a model that tested from outside. A restarted pager reported a fall and a rise of a bug whose count was never under 2.

Among the claims that a total had left, the count went 1, 2, 1, 2. The pager asks after such a fall before it believes it. See [the design](../design/a-watch-keeps-its-place.md).

Shown by `TestThinningMakesUpNoFallAndHidesNoRegression`.

**Ended** by [a change of rule](../design/a-pager-reports-the-present.md): the pager reports how things stand, and replays nothing. What is said above of open cases is from before that.

Topic: Watches and the pager
