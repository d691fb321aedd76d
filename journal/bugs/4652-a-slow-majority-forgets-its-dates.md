# 4652. A slow majority forgets its dates

Found by a model that tested from outside. Two nodes of three booted slow and cut off, gave a 201, and restarted with the right time. The claim expired in seconds.

**Cause.** A majority was taken to vouch for the time, so no [spell](../design/aging-by-the-dating-clock.md) was saved.

**Fix.** Under a policy that takes all nodes, a peer that has no doubt, or a majority for `--at-least`. So after a whole lab restarts with a machine dead, heartbeats carry spells for that long.

**Test.** `TestAMajorityThatHasJustStartedVouchesForNoClock`.

Topic: Clocks
