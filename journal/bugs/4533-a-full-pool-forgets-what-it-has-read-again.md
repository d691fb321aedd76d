# 4533. A full pool forgets what it has read again

Found by a model that tested from outside, before any release had it. 12 of 60 pending claims were lost.

**Cause.** When a read error had passed, the pool's refusal of those claims was taken for success.

**Fix.** The part is kept, and read again before the next drop.

**Test.** `TestAPoolThatIsFullWhenAnErrorPassesGivesUpNothing`.

Topic: The store
