# 3772. A joined pager missed a regression of a bug that was linked to an older one

Found by a model that tested from outside. A fall, a rise and a fall while it was stopped came out as one fall.

An event of the group only made it ask how the reported finding stood now. That finding is given each fall of its group. See [the design](../design/a-watch-keeps-its-place.md).

Shown by `TestABugThatIsJoinedWithAnOlderOneIsPagedForEachRegressionAlone`.

Topic: Watches and the pager
