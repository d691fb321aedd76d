# 5532. Exports fail after a restore through a node of de97a1f

Found by a model that tested from outside. A half-upgraded lab lost every disk, with a stored claim from after its backup, and was restored through an old node. Exports then fail, also once all nodes are upgraded.

**Cause.** Only an upgraded node that is told of the restore gives up [lost stored claims](K6-an-export-after-two-disks-are-lost.md).

**Fix.** In a lab that waits, `restore` refuses an old node while an upgraded permanent one runs. It does so before it loads anything, and names a node to use.
We weighed having an upgraded node infer the restore from the end of its wait. But an old node can also end that wait by itself, after a reboot, and a true loss would then go unnoticed.

**Cost.** The operator needs an upgraded node's `operator.token`, or must upgrade the other first. The earlier release's own command has no such check. After that one, exports fail until `found --again`, which their error names.

**Test.** `TestAHalfUpgradedLabThatWaitsIsRestoredThroughAnUpgradedNode`.

Topic: Backups and exports
