# 4217. An old node launders a rolled back node's debt

Found by a model that tested from outside. While one node still runs de97a1f, upgraded nodes count a rolled-back node in `connected` without its
retraction.

**Steps:** those of 4030, in a lab of five of which four have been upgraded. Only those four are asked.

**Right:** none of their answers counts that node while it lacks the retraction.

**Promise:** "Old and new nodes work together" (docs/operations.md).

**Cause:** AgesFor hides from an earlier release the nodes that owe, but not those that mayOwe. That release passes the watermark on as trusted with
no Unproven bit, and Table.Merge then clears entry.mayOwe. CONTROL upgrades all five.

**Fix.** Nodes that may owe are hidden from an earlier release too, while the rest are a majority. Hiding all or none would have been worse than before: with a machine dead and half of the lab rebooted,
refilled nodes would have shown again. So if too few would be left, those that owe are still hidden alone.

**Test.** `TestAnEarlierReleaseIsNotToldToCountARebootedNode`. The case holds.

**Cost.** While a node is down, nodes of an earlier release leave every rebooted, upgraded node out of `connected`.

## Most nodes have rebooted: fixed

With one node of five dead, one rolled back and one rebooted, too few were left to hide any. The node of de97a1f gave 404 at 4 of 5 for a 201.

`connected` is a number, and today's rule leaves out only the one rebooted machine that has most nodes. So where hiding all would take the majority, just that machine is hidden, and the earlier release gets the same number. The same test has this.

If even that would take its majority, as when more nodes die after the reboot, it counts them all until it is upgraded.

**An attempt (4217c).** We built nodes that hide that machine all the same. In the case the wrong answer ended, but the node of de97a1f then gave 503, with three nodes of five running. It was not kept.

What was left of it needed a release or a lab below feature level 4, and ended with [the floor](../design/the-floor.md).

Topic: The mesh
