# 6024. Exports fail if the upgraded node was down for a restore

Found by a model that tested the fix of [5532](5532-exports-fail-after-a-restore-through-an-old-node.md) from outside. A half-upgraded lab lost every disk, and was restored through an old node before the upgraded one had started. Exports then failed.

**Cause.** `restore` refuses an old node only while an upgraded one runs, since a dead machine must stop no restore.

**Not fixed, and no fix was built.** The claim is truly lost, and the error names `found --again`, which gives it up.

**Ended** with the list of stored claims: [an export now says what it vouches for](../design/what-an-export-vouches-for.md).

Topic: Backups and exports
