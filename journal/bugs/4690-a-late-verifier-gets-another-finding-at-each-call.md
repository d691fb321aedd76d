# 4690. A late verifier got another finding at each call

Found by a model that tried to break the fix of 3360, before any release had it. It had outlasted its patience on each.

**Cause.** It was given findings with no hold, so none was repeated.

**Fix.** Every offer is a hold again, and agents take turns.

**Test.** `TestALateVerifierGetsTheSameFindingAgainForAnotherPatience`.

Topic: The API, clients and the page
