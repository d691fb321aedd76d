# 4532. A slow start gives up an unread part of the pool

Found by a model that tested from outside, before any release had it. 12 of 60 young pending claims were lost.

**Cause.** The start was dated by the machine's clock, and compared with the lab's horizon.

**Fix.** It is now the lab's time less the time since the start.

**Test.** `TestASlowClockAtTheStartGivesUpNoUnreadPartOfThePool`.

Topic: The store
