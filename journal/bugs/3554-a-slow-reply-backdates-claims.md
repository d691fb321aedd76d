# 3554. A slow reply backdates claims

Found by a model that tested from outside. After replies of 4 s, a client dated its claims seconds early for a minute, which hid a regression.

**Cause.** It took a reply's whole delay for the error of its clock.

**Fix.** After a slow call, both clients shift their clock only as far as it proves, and ask again sooner.

**Test.** `TestASlowReplyShiftsTheClockOnlyAsFarAsItProves`.

Topic: Clocks
