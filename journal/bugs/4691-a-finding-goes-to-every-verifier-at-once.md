# 4691. A finding went to every verifier at once

Found by a model that tried to break the fix of 3360, before any release had it. Each had had its turn.

**Cause.** As in [4690](4690-a-late-verifier-gets-another-finding-at-each-call.md).

**Fix.** The same.

**Test.** `TestVerifiersThatKeepAskingAndNeverAnswerTakeTurns`.

Topic: The API, clients and the page
