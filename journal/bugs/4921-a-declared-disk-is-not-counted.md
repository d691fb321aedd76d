# 4921. A disk that was declared sound was not counted

Found by a model that ran all the earlier cases again. After a remount in an even split, `never_rolled_back` let the node answer, but `connected` left it out until the heal. No release had it.

**Cause.** The first start had saved that the disk might owe claims, and the setting did not take that back.

**Fix.** It does.

**Test.** `TestTheOperatorsWordEndsTheDebtOfARemount`, which failed before.

Topic: The mesh
