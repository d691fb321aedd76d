# 3762. A pager lost its place once the claim there had expired

Found by a model that tested from outside. A stopped pager missed a rise and a fall whose claims were all held.

A place was known only by the stamp of the claim before it. An event id also names its index. It has its position in the log too, which outlasts a rebuild if a neighbour from the same run of the node is held. See [the design](../design/a-watch-keeps-its-place.md).

Shown by `TestAPagerThatWasAwayDuringADropMissesNothing` and `TestAPagerOutlastsADropAndARebuild`.

Topic: Watches and the pager
