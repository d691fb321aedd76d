# 3011. A joined bug's regression was missing from `next` and `explain`

Found by a model that tested from outside. Nobody was asked to verify it, and `seen_since` named nobody.

Both went by a member's own resolve. Both go by the group's. See [the design](../design/a-watch-keeps-its-place.md).

Shown by `TestAJoinedBugsRegressionIsOfferedAndExplained`.

Topic: Counting
