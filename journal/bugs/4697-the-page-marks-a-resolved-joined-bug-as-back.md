# 4697. The page marked a resolved joined bug as back

Found by a model that tried to break the fix of 3650, before any release had it. Another member had been resolved later.

**Cause.** The mark went by the finding's own open count first.

**Fix.** It goes by the group's alone, as the notice does.

**Test.** `TestAJoinedBugIsShownByItsWholeGroup`.

Topic: The API, clients and the page
