# 4670. A copy is dated before its moved original

Found by a model that tested from outside. A log was [dated after a fast resolve](../design/dating-by-what-was-heard.md). A copy with `--built-at`, or after that resolve's retraction, or on an older node, was not, and so counted. No release had this.

**Fix.** A copy follows the first heard claim of its run in all those cases, and no date moves below feature level 4. A copy whose node has not heard the original can still come first.

**Test.** `TestACopyFollowsAnOriginalThatWasMoved`.
