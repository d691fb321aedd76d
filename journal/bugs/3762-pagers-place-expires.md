# 3762. A pager lost its place once the claim there had expired

Found by a model that tested from outside. A stopped pager missed a rise and a fall whose claims were all held.

A place was known only by the stamp of the claim before it. An event id also names its index. After a rebuild such a place is still lost, with a warning. See [the design](../design/a-watch-keeps-its-place.md).

Shown by `TestAPagerThatWasAwayDuringADropMissesNothing`.
