# 3362. A watch was left with a position from before a record

Found by a model that tested from outside. A watch could not resume after its node restarted.

A revocation or void that made no event moved the position, which was told only at the next heartbeat. The position is told at once after a record or a drop. See [the design](../design/a-watch-keeps-its-place.md).

Shown by `TestAWatchIsToldItsPositionAtOnceAfterARecord`.

Topic: Watches and the pager
