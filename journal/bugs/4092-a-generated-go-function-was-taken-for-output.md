# 4092. A function that Go's compiler made was taken for output

Found by a model that tried to break the fixes of the holes, before any release had them. Clean panics in `type:.eq.main.key` were refused.

**Cause.** The pattern of a call takes no colon, and the first fix of 3609 refused whatever was left over.

**Fix.** Such names are known.

**Test.** `TestWhatOnlyLooksLikeOutputIsKept`.

Topic: Importing
