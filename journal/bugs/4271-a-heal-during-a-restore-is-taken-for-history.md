# 4271. A heal during a restore is taken for history

Found by a model that tried to break the second round of fixes, before any release had them. A bug that was confirmed and resolved on a cut-off node never reaches a watch, if that node heals during a restore. The last release tells of it.

**Cause.** `isHistory` takes those claims for the restore's. The rule stays, since without it a restore pages every resolved bug.

**Fix.** Not fixed yet. Left to try: record which claims the restore brought, and pass over only those.

**Test.** `test/open/4271-a-heal-during-a-restore-is-taken-for-history.py`, which is expected to fail.
