# 850. A healthy lab's backups stopped for good

Found by a model that tested the fix for [199](199-unflushed-node-exports-nothing.md), which caused it.

**How it showed.** The last backup had a finding with a count of 2. A void, a revocation or a higher `--keep-count` let it expire with all the rest. Each later export was refused.

**Cause.** A refusal deleted the new export and left the old file, so the same comparison failed every night. Any false alarm was for ever.

**Fix.** A doubt destroys neither file. The first time, the old one stays, the new one is `FILE.after-TIME`, and the command fails. The next time, the old one becomes `FILE.kept-TIME`, and backups go on.
The guide's `archive` does the same through `covers --replace`.

| Option | Why not |
| --- | --- |
| Excuse a void, a revocation or a policy | One more rule for each false alarm, and each lets some real loss through. |
| Move the old file aside at once | The operator who is woken by a real loss would restore the empty file. |
| Always write beside it | The file that is copied elsewhere would never be new again. |

**Tests.** `TestAFileInDoubtFailsOneExportAndNeitherIsDestroyed` and `TestTheOperationsGuide`. The first case now fails one night of three, and keeps that night's export.

**Cost.** The false alarm still fails one export. Each doubt leaves up to two files that only the operator deletes. After a real loss that is ignored for a night, the backup has its dated name, and a script that retries at once hides the failure.

**Closed** by [one rule](../design/replacing-an-export.md) in place of all of the above: an old file goes only if the new one has all its claims.

Topic: Backups and exports
