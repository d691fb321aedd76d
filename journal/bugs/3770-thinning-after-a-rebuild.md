# 3770. After a rebuild, a pager took a thinned finding for one that had expired

Found by a model that tested from outside. It reported a fall to 0, and paged again.

Only the index knows that a finding was thinned. The pager infers no expiry for a time that its watch covered. It can recur if the pager is away for longer than claims are kept. See [the design](../design/a-watch-keeps-its-place.md).

Shown by `TestARebuiltIndexMakesUpNoFallOfAThinnedFinding`.

**Ended** by [a change of rule](../design/a-pager-reports-the-present.md): the pager reports how things stand, and replays nothing. What is said above of open cases is from before that.

Topic: Watches and the pager
