# 3650. The page says that a joined regression was not seen

Found by a model that tested from outside. The page says "not seen since" of a resolved bug that was seen again under a joined subject.

**Steps:** join A and B, resolve A, observe B again, and open A's page. CONTROL observes A again instead.

**Right:** the page does not say that nobody has seen it.

**Cause:** resolution in internal/web/page/finding.js goes by the finding's own open count.

**Fix:** the notice goes by the group's resolve and open count, and so does the mark in a list. Who has seen it since is listed beneath.

**Test:** `TestAJoinedBugIsShownByItsWholeGroup`, in Chromium, which failed before.

Topic: The API, clients and the page
