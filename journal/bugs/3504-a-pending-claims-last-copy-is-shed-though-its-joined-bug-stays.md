# 3504. A pending claim's last copy is shed though its joined bug stays

Found by a model that tested from outside. A conclusion outlived its node's disk as a copy. When its parent came it was discarded, and the joined count stayed 1.

**Cause.** The check of whether the policy would keep an old copy knew nothing of joins.

**Fix.** A copy is accepted if its subject has any link, and the next cut judges it. To accept every copy was tried too: see [what each drop rests on](../design/what-each-drop-rests-on.md).

**Test.** `TestAnOldCopyIsAcceptedIfItsSubjectIsLinked`.

Topic: Expiry
