# 366. A `prefix` cursor from before the upgrade was misread

**Found by** a model that read the fix for [361](361-newest-first.md), which caused it. A list that went on after the upgrade ended at 100 of 300 findings, or started again.

**Cause.** A cursor by subject has no fixed length, so any long enough key passed for one.

**Fix.** Such keys start with a byte that no other list's does, and anything else gets a 422. `TestTheCursorOfAnotherKindOfListIsRefused` got no error without it. It costs that byte.

Topic: The API, clients and the page
