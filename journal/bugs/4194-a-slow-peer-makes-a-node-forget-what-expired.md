# 4194. A slow peer makes a node forget what expired

Found by a model that tested from outside. One of two hosts restarted an hour slow. An expired id then read 404 on both, and a relay of it stayed pending.

**Cause.** A cut that the lab's time no longer allows is left, and only one that a looser policy ends is remembered.

**Fix.** Every cut that is left is remembered. It gives 410 as far as the node's lived time allows, which a slow clock does not lower at once.
The cost: after a clock that was fast for long enough to drop by, an unknown id that is older than `--at-least` gets 410, not 404.

**Test.** `TestASlowClockLeavesWordOfHowFarTheLabHadDropped`.

Topic: Expiry
