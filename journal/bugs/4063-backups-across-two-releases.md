# 4063. Backups and restores across two releases gave advice that could not work

Found by a model that tested a draft of the fix for [3200](3200-a-backup-takes-lost-claims-for-expired.md) from outside. A node of the last release proves no expiry, so each drop failed the run, which advised a restore. That release's `restore` cannot end a new node's wait, and was told to try again (4062).

A run through such a node now [proves expiry by its open store](../design/lost-or-expired.md), and fails only if both a restart and a drop have come since the last. The test is `TestANodeWithNoBookmarksProvesExpiryUntilItRestarts`.
The old `restore` still fails, since it sends no token. Each message names the release as the reason, and the changelog has the order in which to upgrade.

Topic: Backups and exports
