# 4673. A name with "pass" in a word joined bugs

Found by a model that tried to break the fix of [4560](4560-a-masked-name-joins-different-bugs.md), before any release had it. `passport/secret:billing` and `passport/secret:mail` were one finding.

**Cause.** Those letters anywhere in a name made its value a password, which gets no hash.

**Fix.** They must be a word or a label of their own.

**Test.** Two rows of `TestAValueThatMayBeNoSecretIsHiddenAndStillPartsBugs`, which failed before.

Topic: Importing
