# 4158. A node of the last release serves half a restore

Found by a model that tested from outside. As 3252, in a rolling upgrade: a node of de97a1f ignores the hold and pages resolved bugs, and the new
restore exits 0 with no word of it.

**Steps:** three nodes of de97a1f, of which two are upgraded. The pager is on the third. Bugs are paged, resolved, exported and dropped. Restore
through an upgraded node.

**Right:** no page, or the restore refuses.

**Promise:** a restore "holds back every node's reads and streams"; "Old and new nodes work together" (docs/operations.md).

**Cause:** Mesh.SetHold gives up after 3 s if a node has not heard, and the reply says only whether this node is held. Nothing checks the peers'
releases.

**Fix.** `restore` brings no claim into a serving lab in which nodes of both releases run, and names those to upgrade. The test is `TestNoClaimIsRestoredWhileARunningNodeWouldIgnoreTheHold`.

The first draft went by the whole roster, as `finalize` does. One dead machine then stopped a restore, which `TestAReleasedExportKeepsItsVoidsAndWithholdings` showed.
So a node of the last release that is down for the restore, and returns without an upgrade, can still page what it then pulls. That release does so in a lab of its own too.

**An attempt (4158b).** It is that release's own code which pages, so all that an upgraded node can do is keep the claims from it. We built nodes that drop each link to it once they know of a restore.
In the case the lab had not agreed 60 s after the heal. No time ends word of a restore, so no node of such a lab could go back a release either. It was not kept.

What was left of it needed a release or a lab below feature level 4, and ended with [the floor](../design/the-floor.md).

Topic: Backups and exports
