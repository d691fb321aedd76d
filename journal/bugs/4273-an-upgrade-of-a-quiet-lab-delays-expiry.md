# 4273. An upgrade of a quiet lab delays expiry

Found by a model that tried to break the second round of fixes, before any release had them. Claims that were due stay for up to `--at-least`, once.

**Cause.** An upgraded node has no record of the time since its last claim.

**Fix.** It starts from the date of its policy, if that is later, as a new disk does. A quiet spell after both is still not counted, since the old release kept no record of it, and it looks like a clock that has leapt.

**Test.** `TestAQuietStoreThatSavedNoLivedTimeHasLivedUntilItsPolicyWasSigned`.

Topic: Expiry
