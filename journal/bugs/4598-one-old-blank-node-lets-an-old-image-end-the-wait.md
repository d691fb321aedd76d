# 4598. One blank node of de97a1f lets an old image end a lost lab's wait

Found by a model that tested a fix from outside, before any release had it. As 4219, in a mixed lab: one blank node of de97a1f lets a machine on an old image end the wait for a restore, on the upgraded nodes too.

**Steps:** those of 4219, but one of the two blank machines runs de97a1f. Only an upgraded node is asked. CONTROL upgrades all three.

**Right:** no answer at full connected lacks the claim.

**Promise:** "Old and new nodes work together"; "A lab that has lost every disk answers no reads until a restore has finished".
Cause (read, not traced): the de97a1f node admits itself beside an unproven disk, and the upgraded ones then count it as level.

**Fix.** de97a1f ends a blank disk's wait on hearing that any disk is unproven. So an earlier release is told of none until the disks that have been met make up for a loss by today's rule. It takes them for untrusted, and waits too.
To tell it no watermarks at all, as 0.3.0 is told none, was not built: no `found` or `restore` could then admit it, and two upgraded nodes on either side of it would never meet.

**Test.** `TestAnEarlierReleaseHearsOfNoRebootedDiskThatCannotEndAWait`. The case gets 503.

**Cost.** Two rebooted machines that reach each other only through blank nodes of de97a1f wait for `found --again`.

**What is left.** If the machine on the old image runs de97a1f itself, it admits itself by that release's rule, and the others then trust it.

**An attempt.** We built blank nodes that tell de97a1f no watermarks until the disks that they have met make up for a loss. The case's lab then never started: `found` went through its node of de97a1f, and the lab was not ready 60 s later. It was not kept.

What was left of it needed a release or a lab below feature level 4, and ended with [the floor](../design/the-floor.md).

Topic: Running a lab
