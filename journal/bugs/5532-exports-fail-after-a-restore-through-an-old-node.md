# 5532. Exports fail after a restore through a node of de97a1f

Found by a model that tested from outside. A half-upgraded lab lost every disk, with a stored claim from after its backup, and was restored through an old node. Exports then fail, also once all nodes are upgraded.

**Cause (read, not traced).** Only an upgraded node that is told of the restore gives up [lost stored claims](K6-an-export-after-two-disks-are-lost.md).

**Not fixed.** The claim is truly lost, and the error names `found --again`, which gives it up. Without that check an export would pass for whole, which is worse.
Left to try: have `restore` refuse an old node while the roster has an upgraded one.

Its case is `test/open/5532-exports-fail-after-a-restore-through-an-old-node.py`.
