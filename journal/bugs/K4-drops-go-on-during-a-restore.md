# K4. Drops go on during a restore

Found by a model that checked the manual against the code. The manual had been weakened to say so. It was shown as [3528](3528-a-drop-in-the-middle-of-a-restore-strands-the-rest.md).

**Cause.** Only the restoring node knew of the restore.

**Fix.** As for 3528. The manual makes the promise again, with those two bounds.

**Test.** `TestARestoreOnAnyNodeHoldsACutBack` and `TestASilentRestoreRunsUntilItsOwnAgentOrTheAuthorityEndsIt`.

Topic: Backups and exports
