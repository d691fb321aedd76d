# 4677. Moved dates ratchet minutes ahead

Found by a model that tested from outside. Each run that was [moved past a fast resolve](../design/dating-by-what-was-heard.md) also followed the one before, by whole seconds. So requests that came out of order gained a second each, up to 745 s. No release had this.

**Fix.** No observation with a run is moved.

**Test.** `TestNoRunIsMovedPastAResolve`.

Topic: Clocks
