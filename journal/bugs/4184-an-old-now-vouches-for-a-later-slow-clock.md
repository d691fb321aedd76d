# 4184. An old --now vouches for a later slow clock

Found by a model that tested from outside. A host was down when `retain --now` was signed, and booted two days slow. Its 201 expired in a second.

**Cause.** A node took such a policy as word for whatever clock it had on hearing of it.

**Fix.** It does so only if it is already in touch with a majority, or its clock is no earlier than the policy's date.

**Test.** `TestNowVouchesForNoSlowClockOfANodeThatWasAway`.

Topic: Clocks
