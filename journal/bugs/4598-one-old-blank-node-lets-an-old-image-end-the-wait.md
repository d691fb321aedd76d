# 4598. One blank node of de97a1f lets an old image end a lost lab's wait

Found by a model that tested a fix from outside, before any release had it. As 4219, in a mixed lab: one blank node of de97a1f lets a machine on an old image end the wait for a restore, on the upgraded nodes too.

**Steps:** those of 4219, but one of the two blank machines runs de97a1f. Only an upgraded node is asked. CONTROL upgrades all three.

**Right:** no answer at full connected lacks the claim.

**Promise:** "Old and new nodes work together"; "A lab that has lost every disk answers no reads until a restore has finished".
Cause (read, not traced): the de97a1f node admits itself beside an unproven disk, and the upgraded ones then count it as level.

**Not fixed yet.** Left to try: have a blank node tell de97a1f no watermarks, as it tells 0.3.0 none. By reading, a `found` or a `restore` through the de97a1f node could then never admit it, since that needs it to meet every node.

Its case is `test/open/long/4598-one-old-blank-node-lets-an-old-image-end-the-wait.py`.
