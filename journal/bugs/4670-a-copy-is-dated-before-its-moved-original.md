# 4670. A copy is dated before its moved original

Found by a model that tested from outside. A log was [dated after a fast resolve](../design/dating-by-what-was-heard.md). A copy with `--built-at`, or after that resolve's retraction, or on an older node, was not, and so counted. No release had this.

**Fix.** No observation with a run is moved. We first had each copy follow its original. That passed this case, but not 4677.

**Test.** `TestNoRunIsMovedPastAResolve`.

Topic: Clocks
