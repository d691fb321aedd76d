# 3256. With a node down, a pager never reported a fall

Found by a model that tested from outside. Its own watch sent the fall, and it held that back for good.

The finding's version had fallen, so the event seemed older than the last report. No version is consulted between the events of one watch. See [the design](../design/a-watch-keeps-its-place.md).

Shown by `TestNoVersionHoldsBackTheNextEventOfOneWatch`.

Topic: Watches and the pager
