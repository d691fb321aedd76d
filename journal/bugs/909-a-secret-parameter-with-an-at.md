# 909. With no scheme, the end of a secret parameter was published

Found by a model that read the fix for [907](907-url-secrets-published-again.md). The fix for 809 caused it.

**How it showed.** `//db:1433;pw=ab@quince` was published as `//***@quince`. Before 809 it was masked.

**Cause.** All up to the last `@` was taken for credentials, so the parameter's name was gone before parameters were masked.

**Fix.** If what is masked holds a secret parameter, the rest of the word goes too.

**Test.** Three rows of `TestAnOddUserOrHostHidesNoSecret`, which failed without it. The first case then held.

**Cost.** Such a URL loses its host. The first try worked.

**What is left.** Of 15,000 random strings, that model found 82 that were masked less well than before 809, and none among 9,000 well-formed URLs. Nearly all that it looked at had one escaped URL inside another. They have no case, and were not run again after this fix.

Topic: The API, clients and the page
