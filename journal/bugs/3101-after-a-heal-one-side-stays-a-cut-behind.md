# 3101. After a heal one side stays a cut behind

Found by a model that tested from outside. After a split in which one side had dropped, all were ready, with different claims, for the whole grace.

**Cause.** A node gave up each expensive comparison with a healing peer, even one at a later cut, which it must compare with in order to follow.

**Fix.** It never spares a peer at a later cut.

**Test.** `TestAHealingPeerAtALaterCutIsNotSpared`.

Topic: Expiry
