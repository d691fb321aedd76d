# 853. After an upgrade from 0.2.0, exports were refused until the next drop

Found by a model that tested the fix for [199](199-unflushed-node-exports-nothing.md), which caused it.

**How it showed.** A lab whose policy had once been loosened was upgraded. Each export over the last backup took expired claims for lost ones.

**Cause.** The upgrade discards a horizon that a looser policy may have ended, so the header excuses nothing.

**Fix.** That of [850](850-healthy-lab-stops-its-backups.md), with its test. The first export still fails, and so does the first case, which tries only one. That export is kept, and the next takes the backup's place.

**Closed** by [one rule](../design/replacing-an-export.md) in place of all of the above: an old file goes only if the new one has all its claims.

Topic: Backups and exports
