# 5110. A backup under fast clocks stops expiry

Found by a model that tried to break the fix of [4712](4712-another-folder-ends-the-wait-for-a-backup.md), before any release had it. After one run with the lab's clocks a year ahead, nothing that came later expired.

**Cause.** Only the node that served the next run forgot the misdated one. On the others it stood for every later run.

**Fix.** Any run replaces one of its folder that is over an hour ahead, on every node. No claim waits for a run that is further ahead than that and `--at-least`.

**Test.** `TestARunReplacesOneThatAFastClockHadDated` and `TestClaimsAreUnsavedUntilEachFolderInUseHasThem`.

Topic: Backups and exports
