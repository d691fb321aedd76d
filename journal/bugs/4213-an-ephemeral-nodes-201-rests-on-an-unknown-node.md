# 4213. An ephemeral node's 201 rests on an unknown node

Found by a model that tested from outside. An ephemeral node's 201 still takes an unknown new node for its second copy, so after one lost disk a full
answer lacks it.

**Steps:** as 4038, but an ephemeral node's agent publishes. A machine is enrolled in a lab of three, and first starts in a split, beside one founder
and the ephemeral node. That gives 201, and vanishes. The founder is lost, and is installed again where the others can reach it.

**Right:** the publish gets 202, or no answer at full `connected` lacks the claim.

**Promise:** at full `connected` even a 404 reflects every `stored` that was given anywhere before `synced_at`.

**Cause:** Request.gains (internal/mesh/copies/ephemeral.go) refuses a Joining node only as the first holder. The second needs only Apart, and
Placement.Confirms is not asked. CONTROL lets the new node join before the split.

**Fix.** The second holder may be joining only if no node that has joined is apart from the first. `Placement.AnyJoinedBeside` decides that for permanent and ephemeral nodes alike.
`Placement.Confirms` would not have done, since it measures from the ephemeral node: beside an only founder, a newcomer would never have been the second.

**Test.** `TestAnEphemeralNodesSecondCopyIsOnANodeThatTheLabKnows`. The case now gets 202.

Topic: Running a lab
