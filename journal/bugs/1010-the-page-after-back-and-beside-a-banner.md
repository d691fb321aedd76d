# 1010, 1011: the page showed what was no longer so

Both were found by a model that drove the page in a browser. Both tests failed in Chromium before the fix.

**1010.** Sign in, leave the site, open the page again, sign out, and go Back twice: the findings showed again. The browser keeps the first
visit whole in its back-forward cache. That visit woke, found no token, and so read nothing, but it cleared nothing either.
It now compares the tab's token with the one that it read with, whenever it is shown, which also covers signing in as somebody else.
`Cache-Control: no-store` was not tried, since browsers need not take it as a bar to that cache, and it would cost every reader their place.
`TestBackShowsNothingAfterSigningOutOnALaterVisit` first checks that the browser did keep the visit.

**1011.** "Every node is well" came from the roster's `health` alone, as it was last read. So it stayed when the page's own node died,
ignored warnings, and lagged the banner's "4 of 5" by up to 10 s. Reading the status in the same call would cure only the last.
The sentence now needs a roster without warnings, and one rule of the style sheet hides it while any banner shows, so the two cannot disagree for a moment.
`TestThePageCallsEveryNodeWellOnlyIfNothingSaysOtherwise` has the four cases.

Topic: The API, clients and the page
