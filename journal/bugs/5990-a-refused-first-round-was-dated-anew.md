# 5990. A refused first round was dated anew

Found by a model that tried to break the fix of [5901](5901-a-refused-line-at-the-end-of-a-round-was-dated-anew.md). A file's first 4,000 lines were refused sightings. The next import dated them after the file's own resolve.

**Cause.** To spare new files a second reading, that fix read ahead only if the round gave a reason to.

**Fix.** The condition is gone.

**Test.** `TestAStatementKeepsItsDateThoughNoLineOfItsRoundIsHeld`.

Topic: Clocks
