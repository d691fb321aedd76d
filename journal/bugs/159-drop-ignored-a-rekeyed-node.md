# 159. A drop did not wait for a node that was being rekeyed

Found by a model that read the fixes. One node of four was cut off and rekeyed, and came back after about 20 s with its `data/`. The grace was 45 s. A finding with one witness on each side was gone from every node.

The fix for [304](304-rekeyed-nodes-never-meet.md) signed the new key's first address as joining. That mark means "holds nothing that the lab needs": a drop does not wait for such a node, and the fractions for readiness leave it out ([385](385-wiped-node-ready-beside-rekeyed-peers.md), [386](386-rekeying-made-the-small-side-ready.md)). But a rekeyed node keeps its disk.

A new key now takes the standing of the old one. It is joining only if the old was joining, retired or revoked. The choice is made once, as the address is signed, so no rule for drops or fractions changed. Testing `View.Rekeyed` in each rule was the other choice, but that is also true of a newcomer that was rekeyed before it ever ran.

Two things had leant on the mark:

- After a restore, the lost lab's other machines are on the roster, and get new bundles. Counting them would keep three founders unready until all 797 others ran. So a machine whose enrolment and address are both older than a founder's enrolment is still joining. The price is that one which rejoins the new lab under its old key, and never moves or changes release, is still taken for a newcomer when it is rekeyed.
- After `--assume-ready`, replacing the dead machines would have made the survivor refuse reads. A node that was excused now stays so under its new key. With several survivors, a heartbeat from one that lacks the new record can end that early, which errs towards refusing.

Without the fix, `TestANewKeyIsJoiningOnlyIfTheLabDidNotCountOnTheOld` printed `rekeyed, first is at "first:7401" and joining: true, want false`, and `TestAnExcusedNodeStaysSoUnderANewKey` found the survivor "up to date with 1 of 3 nodes". No ordinary test runs a drop and a rekeying together: the first shows the mark, and the simulation shows that drops wait for a node without it.

The cost is availability. A rekeyed node's disk counts as old, so it needs a majority of nodes that kept their keys, or all the others. If half or more are rekeyed at once, all must be started before any of them is ready. No format changed.

The machine that rejoins under its old key was [shown and fixed later](../design/corners-that-had-no-test.md).

Topic: Running a lab
