# 3561. Exit code 65 was a break that the changelog lacked

Found by a model that tested the unchanged program from outside. A pager's command that failed once with 65 lost its page, where 0.3.0 ran it again.

**Cause.** 0.4.0 gave that code a meaning, and did not say so.

**Fix.** The changelog has the break and its step.

**Test.** The finder's script reads the changelog.

Topic: The API, clients and the page
