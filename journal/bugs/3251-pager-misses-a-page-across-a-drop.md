# 3251. A pager that was away during a drop missed pages

Found by a model that tested from outside. A bug that was confirmed and resolved while the pager's node was down was never reported. A watch with no state file exited.

The node gave 410 for a position from before a drop, and the pager began again at the head. A watch can start afresh at its old place, and both do so. See [the design](../design/a-watch-keeps-its-place.md).

Shown by `TestAPagerThatWasAwayDuringADropMissesNothing` and `TestAWatchWithNoFileOutlastsADropThatItMissed`.

Topic: Watches and the pager
