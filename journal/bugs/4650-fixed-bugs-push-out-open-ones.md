# 4650. Fixed bugs push out open ones

Found by a model that tried to break the fix of 4008, before any release had it. With one dead machine, 31 fixed bugs of 53 claims each overran a total of 1,000, and all 100 confirmed open bugs went.

**Cause.** The kept resolves were limited by number, and each keeps all its ancestors.

**Fix.** The limit now counts the ancestors too.

**Test.** `TestATotalLeavesTheLatestFixedBugsTheirResolves`.

Topic: Expiry
