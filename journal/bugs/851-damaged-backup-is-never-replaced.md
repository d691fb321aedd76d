# 851. A damaged backup was never replaced

Found by a model that tested the fix for [199](199-unflushed-node-exports-nothing.md), which caused it.

**How it showed.** One flipped bit in an id, or a cut gzip, refused every later export. The lab was left with only the damaged file.

**Cause and fix.** Those of [850](850-healthy-lab-stops-its-backups.md): the sound export was deleted. It is now kept, and the damaged file is moved aside the next time. So no id needs checking against its payload.

**Test.** `TestAFileInDoubtFailsOneExportAndNeitherIsDestroyed`. The first case passes in both forms.

Topic: Backups and exports
