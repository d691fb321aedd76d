# 3254. A power cut lost a stream's place

Found by a model that tested from outside. After most power cuts a pager missed pages, and a watch or a follower exited.

Events were sent before their claims were flushed, so their ids were of a history that the node no longer had. An event waits up to 0.5 s for its flush. See [the design](../design/a-watch-keeps-its-place.md).

Shown by `TestAnEventWaitsForItsFlushButNotForEver`.

Topic: Watches and the pager
