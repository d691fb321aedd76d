# 854. After `retain --all`, an empty lab replaced the backup

Found by a model that tested the fix for [199](199-unflushed-node-exports-nothing.md).

**How it showed.** A lab was founded again, and given a policy that it ended before restoring. Its export left 0 of 200 claims, though nothing had ever expired.

**Cause.** A loosened policy excused old claims, whether or not it had dropped any, or the lab had held them.

**Fix.** That rule is gone, with `loosened` and `loosened_at` in the header.

**What failed.** We also let a horizon excuse nothing if the new header lacked a record of the old. But a healthy lab replaces records: an upgrade of three nodes replaced three, and its export failed. We took that out.

**Test.** `TestWhatANewExportLacks`. The first case passes in both forms.

**Cost.** If claims expire and the policy is then loosened, all between two exports, the second fails once, as in [850](850-healthy-lab-stops-its-backups.md). `TestAnExportReplacesOneWhoseClaimsHaveExpired` had wanted it to succeed, and now wants both files kept.

Topic: Backups and exports
