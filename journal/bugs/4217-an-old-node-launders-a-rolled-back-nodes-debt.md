# 4217. An old node launders a rolled back node's debt

Found by a model that tested from outside. While one node still runs de97a1f, upgraded nodes count a rolled-back node in `connected` without its
retraction.

**Steps:** those of 4030, in a lab of five of which four have been upgraded. Only those four are asked.

**Right:** none of their answers counts that node while it lacks the retraction.

**Promise:** "Old and new nodes work together" (docs/operations.md).

**Cause:** AgesFor hides from an earlier release the nodes that owe, but not those that mayOwe. That release passes the watermark on as trusted with
no Unproven bit, and Table.Merge then clears entry.mayOwe. CONTROL upgrades all five.

**Not fixed yet.** Left to try: hide the nodes that may owe from an earlier release too.

Its case is `test/open/4217-an-old-node-launders-a-rolled-back-nodes-debt.py`.
