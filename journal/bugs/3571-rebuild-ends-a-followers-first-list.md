# 3571. A rebuild ended a follower that was on its first list

Found by a model that tested from outside. Each later run got the same 422.

It had saved a cursor that the new index refused. It starts the list again, and keeps its place in the feed. See [the design](../design/a-watch-keeps-its-place.md).

Shown by `TestAFollowersFirstListOutlastsARebuild`.

Topic: Watches and the pager
